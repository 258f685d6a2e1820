//! The rules and the encoding of schedule records.

use std::sync::Arc;

use coreguard_protocol::{ChainView, Record, RecordList, RosterError, ScheduleError, codec};

use crate::fixture::*;

#[test]
fn records_are_contiguous_signed_and_immutable() {
    let schedule = build_schedule();
    let next = build_next_record(&schedule, &[]);
    let extend = |record: Record| schedule.extend(sign_record(&schedule, record, &get_authority()));
    let forged = sign_record(&schedule, next.clone(), &get_key(0u32));
    assert!(matches!(schedule.extend(forged), Err(ScheduleError::Signature(1))));
    assert!(matches!(
        extend(Record { first_epoch: 2, ..next.clone() }),
        Err(ScheduleError::Gap { .. })
    ));
    assert!(matches!(
        extend(Record { epoch_count: 0, ..next.clone() }),
        Err(ScheduleError::Empty(1))
    ));
    assert!(schedule.get_epoch(1).is_none());
    assert_eq!(extend(next.clone()).unwrap(), 1);
    assert_eq!(extend(next.clone()).unwrap(), 0);
    assert!(matches!(extend(Record { seed: [9; 32], ..next }), Err(ScheduleError::Overlap(1))));
    assert_ne!(schedule.get_epoch(0).unwrap().entropy(), schedule.get_epoch(1).unwrap().entropy());
}

#[test]
fn record_replaces_at_most_a_sixth_and_moves_no_key() {
    let schedule = build_schedule();
    let extend = |record: Record| schedule.extend(sign_record(&schedule, record, &get_authority()));
    assert!(matches!(
        extend(build_next_record(&schedule, &[0, 1, 2])),
        Err(ScheduleError::Roster(1, RosterError::TooManyReplacements { limit: 2, actual: 3 }))
    ));
    let mut swapped = build_next_record(&schedule, &[]);
    Arc::make_mut(&mut swapped.roster).validators.swap(0, 1);
    assert!(matches!(extend(swapped), Err(ScheduleError::Roster(1, RosterError::MovedKey(_)))));
    extend(build_next_record(&schedule, &[0, 1])).unwrap();
    assert_eq!(schedule.get_epoch(1).unwrap().find_validator(&get_key(101u32).public()), Some(1));
    assert_eq!(schedule.get_epoch(1).unwrap().find_validator(&get_key(1u32).public()), None);
}

#[test]
fn record_list_encodes_an_unchanged_roster_once() {
    let schedule = build_schedule();
    for _ in 0..3 {
        schedule
            .extend(sign_record(&schedule, build_next_record(&schedule, &[]), &get_authority()))
            .unwrap();
    }
    let (one, three) = (schedule.get_records(0, 1), schedule.get_records(0, 3));
    assert_eq!(codec::encode(&three).len() - codec::encode(&one).len(), 2 * 106);
    assert_eq!(codec::decode::<RecordList>(&codec::encode(&three)).unwrap(), three);
}
