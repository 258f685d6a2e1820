//! A finality proof or a reply to a read proves only genuine heads and events. The first byte
//! selects the type.
#![no_main]

use coreguard_fuzz::{decode_canonical, define_target, ledger::LEDGER};
use coreguard_ledger::{
    EventRange, FinalityProof, Header, RangeAnswer, RangeQuery, RangeStart, ReadAnswer, ReadQuery,
    ReadReply, VoterKeys,
};
use coreguard_protocol::{ChainView, codec::Encode};

fn check_proof_file(file: &[u8]) -> Option<()> {
    let proof = FinalityProof::from_bytes(file).ok()?;
    assert_eq!(proof.to_bytes(), file);
    _ = proof.certification.encode_for_evm();
    let verified = proof.verify(&LEDGER.schedule).ok()?;
    assert!(LEDGER.is_final(&verified.header) && LEDGER.events.contains(&verified.event));
    Some(())
}

fn assert_genuine(core: u16, range: &EventRange) {
    for (index, event) in range.get_indices().zip(&range.events) {
        assert_eq!(Some(event), LEDGER.get_event(core, index));
    }
}

fn verify_range(header: &Header, query: &RangeQuery, answer: &RangeAnswer) -> Option<EventRange> {
    let range = answer.verify(header, LEDGER.schedule.parameters(), query).ok()?.range;
    assert_genuine(query.core, &range);
    // No event is past retention, so a range skips none that the query asks for.
    let mut skipped =
        (0..range.get_indices().start).map(|index| LEDGER.get_event(query.core, index));
    assert!(match query.start {
        RangeStart::Index(index) => skipped.count() as u64 <= index,
        RangeStart::Slot(slot) => skipped.all(|event| event.unwrap().entry.anchor_slot < slot),
    });
    Some(range)
}

fn check_reply(query: &ReadQuery, ReadReply { head, answer }: &ReadReply) -> Option<()> {
    let (schedule, header) = (&LEDGER.schedule, &head.header);
    let (network_id, core_count) = (schedule.network().id(), schedule.parameters().core_count());
    query.is_valid(core_count).then_some(())?;
    let announcements = match answer {
        ReadAnswer::Keys(keys) | ReadAnswer::Schedule(keys, _) => keys,
        _ => &LEDGER.proof.keys,
    };
    let keys = VoterKeys::new(schedule.get_epoch(header.voter_epoch)?.roster().clone(), None);
    head.verify(&network_id, keys.replace_keys(&network_id, announcements).ok()?.voters()).ok()?;
    assert!(LEDGER.is_final(header));
    match (query, answer) {
        (ReadQuery::Ranges(queries), ReadAnswer::Ranges(answers)) => {
            for (query, answer) in queries.iter().zip(answers) {
                verify_range(header, query, answer);
            }
        }
        (_, ReadAnswer::Decisions(proofs)) => {
            let events = proofs.iter().filter_map(|proof| proof.verify(header, core_count).ok());
            for (index, event) in events {
                assert_eq!(Some(&event), LEDGER.get_event(event.entry.core, index));
            }
        }
        (_, ReadAnswer::Schedule(_, suffix)) if suffix.compute_hash() == header.schedule_hash => {
            let genuine = schedule.get_chain_suffix(0..header.schedule_end_epoch).unwrap();
            assert!(genuine.record_hashes.ends_with(&suffix.record_hashes));
        }
        _ => {}
    }
    Some(())
}

/// Returns two events of core 0, which are neither its first nor its last.
fn get_genuine_range() -> EventRange {
    let find_range = |(query, reply): &(ReadQuery, ReadReply)| match (query, &reply.answer) {
        (ReadQuery::Ranges(queries), ReadAnswer::Ranges(answers)) => {
            verify_range(&reply.head.header, &queries[0], &answers[0])
        }
        _ => None,
    };
    LEDGER.replies.iter().find_map(find_range).expect("the fixture has a valid range")
}

fn check(data: &[u8]) -> Option<()> {
    match data.split_first()? {
        (0, file) => check_proof_file(file),
        (1, data) => decode_canonical(data).and_then(|(query, reply)| check_reply(&query, &reply)),
        // What a validator receives for the events that it has missed.
        (_, data) => {
            let (range, next) = (decode_canonical::<EventRange>(data)?, get_genuine_range());
            let end = next.get_indices().end;
            range.verify_before(&next.slice(end..end)).ok().map(|()| assert_genuine(0, &range))
        }
    }
}

fn build_seeds() -> Vec<Vec<u8>> {
    let mut seeds =
        vec![[vec![0], LEDGER.proof.to_bytes()].concat(), (2_u8, get_genuine_range()).encode()];
    seeds.extend(LEDGER.replies.iter().map(|exchange| (1_u8, exchange).encode()));
    assert!(seeds.iter().all(|seed| check(seed).is_some()), "a genuine proof does not verify");
    seeds
}

define_target!(check, build_seeds);
