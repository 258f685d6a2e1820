//! The rules and the encoding of schedule records.

use std::sync::Arc;

use coreguard_protocol::{
    ChainView, EpochIndex, ReceiptError, RecordList, RosterError, Schedule, ScheduleError,
    ScheduleRecord, SigningKey, VerifiedReceipt, codec,
    messages::{MAX_RECORD_LIST_LEN, ScheduleRequest},
};

use crate::fixture::*;

#[test]
fn records_are_contiguous_signed_and_immutable() {
    let schedule = build_schedule();
    let next = build_next_record(&schedule, &[]);
    let extend =
        |record: ScheduleRecord| schedule.extend(sign_record(&schedule, record, &get_authority()));
    let forged = sign_record(&schedule, next.clone(), &get_key(0u32));
    assert!(matches!(schedule.extend(forged), Err(ScheduleError::Signature(1))));
    assert!(matches!(
        extend(ScheduleRecord { first_epoch: 2, ..next.clone() }),
        Err(ScheduleError::Gap { .. })
    ));
    assert!(matches!(
        extend(ScheduleRecord { epoch_count: 0, ..next.clone() }),
        Err(ScheduleError::Empty(1))
    ));
    assert!(schedule.get_epoch(1).is_none());
    assert_eq!(extend(next.clone()).unwrap(), 1);
    assert_eq!(extend(next.clone()).unwrap(), 0);
    assert!(matches!(
        extend(ScheduleRecord { seed: [9; 32], ..next }),
        Err(ScheduleError::Overlap(1))
    ));
    assert_ne!(schedule.get_epoch(0).unwrap().entropy(), schedule.get_epoch(1).unwrap().entropy());
}

#[test]
fn record_replaces_at_most_a_sixth_and_moves_no_key() {
    let schedule = build_schedule();
    let extend =
        |record: ScheduleRecord| schedule.extend(sign_record(&schedule, record, &get_authority()));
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

/// Returns a schedule in which each of epochs 1 to 20 has its own record, with a new key at index
/// `epoch % 3`. Those of epochs 5 and 12 change the authority.
fn build_long_schedule() -> Schedule {
    let (schedule, mut authority) = (build_schedule(), get_authority());
    for epoch in 1..=20u32 {
        let mut record = build_next_record(&schedule, &[]);
        let roster = Arc::make_mut(&mut record.roster);
        roster.validators[epoch as usize % 3].ed25519 = get_key(1_000 + epoch).public();
        roster.authorizers[0] = vec![[epoch as u8 / 4; 32].into()];
        roster.code_hashes = vec![[epoch as u8 % 2; 32].into()];
        let successor = [5, 12].contains(&epoch).then(|| get_key(500 + epoch));
        record.next_authority = successor.as_ref().map(SigningKey::public);
        schedule.extend(sign_record(&schedule, record, &authority)).unwrap();
        authority = successor.unwrap_or(authority);
    }
    schedule
}

fn copy_epoch(source: &Schedule, target: &Schedule, epoch: EpochIndex) {
    if let Some(request) = target.find_missing(epoch..epoch + 1) {
        target.insert_page(&request, &source.encode_page(&request)).unwrap();
    }
}

fn list_first_epochs(schedule: &Schedule) -> Vec<EpochIndex> {
    schedule.get_records(0, usize::MAX).0.iter().map(|signed| signed.record.first_epoch).collect()
}

#[test]
fn page_has_the_requested_epochs_and_the_handovers_before_them() {
    let (source, partial) = (build_long_schedule(), build_schedule());
    copy_epoch(&source, &partial, 9);
    assert_eq!(list_first_epochs(&partial), [5, 9]);
    assert!(partial.get_epoch(8).is_none());
    assert_eq!(partial.get_latest_epoch(8).index(), 5);
    copy_epoch(&source, &partial, 99);
    assert_eq!(list_first_epochs(&partial), [5, 9, 12, 20]);
    assert_eq!(partial.get_authority(), source.get_authority());
    assert!(source.encode_page(&partial.find_missing(99..100).unwrap()).is_empty());
}

#[test]
fn records_inserted_in_any_order_give_the_same_schedule() {
    let source = build_long_schedule();
    for stride in [1, 2, 5, 8, 13, 20] {
        let partial = build_schedule();
        (1..=20).for_each(|step| copy_epoch(&source, &partial, step * stride % 21));
        assert_eq!(partial.get_records(0, usize::MAX), source.get_records(0, usize::MAX));
        let keys: Vec<_> =
            partial.get_holders(1, 5..11).iter().map(|holder| holder.ed25519).collect();
        assert_eq!(keys, [1_010u32, 1_007, 1_004].map(|id| get_key(id).public()));
    }
}

#[test]
fn page_that_omits_a_requested_record_or_a_handover_is_rejected() {
    let (source, partial) = (build_long_schedule(), build_schedule());
    let request = partial.find_missing(1..10).unwrap();
    let page = source.encode_page(&ScheduleRequest { first_epoch: 2, ..request });
    assert!(matches!(partial.insert_page(&request, &page), Err(ScheduleError::Gap { .. })));
    let request = partial.find_missing(9..10).unwrap();
    let page = source.encode_page(&ScheduleRequest { gap_start: 6, ..request });
    assert!(matches!(partial.insert_page(&request, &page), Err(ScheduleError::Signature(9))));
}

#[test]
fn records_file_of_either_format_loads_whole() {
    let source = build_long_schedule();
    let records = source.get_records(0, usize::MAX);
    for contents in [source.encode_records_file(), codec::encode(&records).into()] {
        let loaded = build_schedule();
        loaded.load_records_file(&contents).unwrap();
        assert_eq!(loaded.get_records(0, usize::MAX), records);
        let result = build_schedule().load_records_file(&contents[..contents.len() - 1]);
        assert!(matches!(result, Err(ScheduleError::Decode(_))));
    }
}

#[test]
fn large_rosters_are_split_into_messages_within_the_limit() {
    let schedule = build_schedule();
    for byte in 0..9 {
        let mut record = build_next_record(&schedule, &[]);
        Arc::make_mut(&mut record.roster).code_hashes = vec![[byte; 32].into(); 1 << 15];
        schedule.extend(sign_record(&schedule, record, &get_authority())).unwrap();
    }
    let page = schedule.encode_page(&build_schedule().find_missing(1..10).unwrap());
    for message in [page, codec::encode(&schedule.get_record_message(0))] {
        assert!((1 << 20..=MAX_RECORD_LIST_LEN).contains(&message.len()));
    }
}

#[test]
fn roster_with_more_cores_than_its_validators_have_does_not_decode() {
    let schedule = build_schedule();
    let mut record = build_next_record(&schedule, &[]);
    Arc::make_mut(&mut record.roster).authorizers = vec![Vec::new(); 100_000];
    let offer = codec::encode(&sign_record(&schedule, record, &get_key(0u32)));
    assert!(codec::decode::<RecordList>(&offer).is_err());
}

#[test]
fn receipt_cannot_fill_a_gap_with_a_record_of_a_retired_key() {
    let (source, partial) = (build_schedule(), build_schedule());
    for next_authority in [None, None, Some(get_key(500u32).public())] {
        let record = ScheduleRecord { next_authority, ..build_next_record(&source, &[]) };
        source.extend(sign_record(&source, record, &get_authority())).unwrap();
    }
    let guarantee = build_guarantee(&source, EPOCH_SLOTS);
    let certificate = build_certificate(&source, &guarantee);
    let receipt = VerifiedReceipt::new(&source, guarantee, certificate).unwrap();
    copy_epoch(&source, &partial, 3);
    let result = receipt.to_receipt().verify_with_schedule(&partial);
    assert!(matches!(result, Err(ReceiptError::Schedule(ScheduleError::RetiredSigner(1)))));
    (1..3).for_each(|epoch| copy_epoch(&source, &partial, epoch));
    receipt.to_receipt().verify_with_schedule(&partial).unwrap();
}
