//! The checks of blocks and snapshots, and the thresholds of the tally.

use std::{ops::Range, sync::Arc};

use blstrs::{G1Affine, G1Projective};
use coreguard_ledger::{
    Block, BlockError, Body, Claim, Entry, Holdings, KeyAnnouncement, MAX_LISTED_ENTRIES, Snapshot,
    State, Statement, StatementGroup, Status,
};
use coreguard_protocol::{
    Hash, Public, RecordList, ScheduleRecord, Signature, Slot, ValIndex,
    codec::{self, Encode},
    extend_chain_hash,
};

use crate::fixture::{
    Fixture, SLOT_MS, commit_transition, create_block, create_entry, create_seed, extend_state,
    finalize_block, sign_message,
};

const ANCHOR_SLOT: Slot = 100;
const SETTLED_SLOT: Slot = 200;

/// Returns a state at `slot` whose head lists the returned entry.
fn create_pending_state(fixture: &Fixture, slot: Slot) -> (State, Entry) {
    let entry = create_entry(0, ANCHOR_SLOT, 0);
    (fixture.create_state(slot, Body { entries: vec![entry], ..Body::default() }), entry)
}

fn create_group(
    state: &State,
    claim: Claim,
    sealed_end: Slot,
    indices: Range<ValIndex>,
) -> StatementGroup {
    let statement = Statement {
        claims: state.get_listed_entries().iter().map(|_| claim).collect(),
        lagging_cores: (0..state.parameters().core_count()).map(|core| core == 0).collect(),
        sealed_end,
        has_deleted: false,
    };
    let message = (b"coreguard_ledger_statement", state.hash(), &statement).encode();
    StatementGroup { statement, signatures: sign_message(&message, indices) }
}

/// Applies `body` under a header that is right if the body has no other fault than its signatures.
fn apply_body(state: &State, body: Body) -> Result<State, BlockError> {
    let (time_ms, running_ms) = (state.header().time_ms, state.header().running_ms);
    let finished = state.draft_block(time_ms, running_ms, body.clone())?.finish();
    let empty = create_block(state, time_ms, Body::default());
    let block = finished.map_or(Block { body, ..empty }, |(block, _)| block);
    Ok(commit_transition(state, &state.apply_block(&block)?))
}

fn apply_groups(state: &State, statements: Vec<StatementGroup>) -> Result<State, BlockError> {
    apply_body(state, Body { statements, ..Body::default() })
}

#[test]
fn tally_has_exact_thresholds() {
    let fixture = Fixture::new(9, 1 << 20);
    let (state, entry) = create_pending_state(&fixture, SETTLED_SLOT);
    let apply_claim = |state, claim, sealed_end, count| {
        apply_groups(state, vec![create_group(state, claim, sealed_end, 0..count)]).unwrap()
    };
    for (claim, count, expected) in [
        (Claim::Held, 6, Status::Pending),
        (Claim::Held, 7, Status::Certified),
        (Claim::Denied, 5, Status::Pending),
        (Claim::Denied, 6, Status::Dropped),
        (Claim::Unknown, 9, Status::Pending),
    ] {
        assert_eq!(apply_claim(&state, claim, 0, count).get_status(&entry), expected);
    }
    let get_closed_ends = |sealed_end, count| {
        let child = apply_claim(&state, Claim::Unknown, sealed_end, count);
        [0, 1].map(|core| child.get_core_summary(core).closed_end)
    };
    assert_eq!(get_closed_ends(50, 5), [0, 0]);
    assert_eq!(get_closed_ends(50, 6), [50, state.get_settled_end()]);
    assert_eq!(get_closed_ends(Slot::MAX, 9), [state.get_settled_end(); 2]);
    let (unsettled, _) = create_pending_state(&fixture, ANCHOR_SLOT);
    assert_eq!(apply_claim(&unsettled, Claim::Denied, 0, 9).get_status(&entry), Status::Pending);
}

#[test]
fn denied_entry_is_dropped_from_the_first_settled_slot() {
    let fixture = Fixture::new(9, 1 << 20);
    let (state, _) = create_pending_state(&fixture, ANCHOR_SLOT);
    let settled_slot = state.parameters().get_settled_slot(ANCHOR_SLOT);
    for (slot, expected) in [(settled_slot - 1, Status::Pending), (settled_slot, Status::Dropped)] {
        let (state, entry) = create_pending_state(&fixture, slot);
        let child = apply_groups(&state, vec![create_group(&state, Claim::Denied, 0, 0..9)]);
        assert_eq!(child.unwrap().get_status(&entry), expected, "slot {slot}");
    }
}

#[test]
fn invalid_statements_are_refused() {
    let (state, _) = create_pending_state(&Fixture::new(6, 1 << 20), SETTLED_SLOT);
    let create = |indices| create_group(&state, Claim::Held, 0, indices);
    let other_head = extend_state(&state, SETTLED_SLOT, Body::default()).unwrap();
    let relisted = Body { entries: state.get_listed_entries().to_vec(), ..Body::default() };
    let later_head = extend_state(&state, SETTLED_SLOT, relisted).unwrap();
    let mut altered = create(0..5);
    altered.statement.sealed_end = 1;
    for groups in [
        vec![create(0..3), create(2..4)],
        vec![create(0..7)],
        vec![create(0..0)],
        vec![altered],
        vec![create_group(&later_head, Claim::Held, 0, 0..5)],
    ] {
        assert_eq!(apply_groups(&state, groups).err(), Some(BlockError::Statements));
    }
    let mut too_long = create_group(&other_head, Claim::Held, 0, 0..1);
    too_long.statement.claims = [Claim::Held].into_iter().collect();
    let message = (b"coreguard_ledger_statement", other_head.hash(), &too_long.statement).encode();
    too_long.signatures = sign_message(&message, 0..1);
    assert_eq!(apply_groups(&other_head, vec![too_long]).err(), Some(BlockError::Statements));
    assert!(apply_groups(&state, vec![create(0..3), create(3..6)]).is_ok());
}

#[test]
fn invalid_lists_are_refused() {
    let (state, entry) = create_pending_state(&Fixture::new(9, 1 << 20), SETTLED_SLOT);
    let state = apply_groups(&state, vec![create_group(&state, Claim::Held, 50, 0..7)]).unwrap();
    let create_entries = |count: usize, core_count: u32| {
        let create = |number| create_entry((number % core_count) as u16, SETTLED_SLOT, number);
        Vec::from_iter((0..count as u32).map(create))
    };
    let apply_entries = |entries| apply_body(&state, Body { entries, ..Body::default() }).err();
    for entries in [
        vec![entry],
        vec![create_entry(0, 49, 1)],
        vec![create_entry(0, SETTLED_SLOT + 1, 1)],
        vec![create_entry(3, SETTLED_SLOT, 1)],
        vec![create_entry(0, 50, 1); 2],
        create_entries(state.get_core_list_limit() + 1, 1),
        create_entries(MAX_LISTED_ENTRIES + 1, 3),
    ] {
        assert_eq!(apply_entries(entries), Some(BlockError::Entry));
    }
    assert_eq!(apply_entries(create_entries(state.get_core_list_limit(), 1)), None);
}

#[test]
fn invalid_parents_origins_times_and_records_are_refused() {
    let fixture = Fixture::new(6, 1 << 20);
    let (state, _) = create_pending_state(&fixture, ANCHOR_SLOT);
    let valid = create_block(&state, state.header().time_ms + 800, Body::default());
    let check_change = |expected, change: &dyn Fn(&mut Block)| {
        let mut block = valid.clone();
        change(&mut block);
        assert_eq!(state.apply_block(&block).err(), Some(expected));
    };
    check_change(BlockError::Parent, &|block| block.header.parent_hash[0] ^= 1);
    check_change(BlockError::Origin, &|block| block.body.origin = Some(fixture.origin.clone()));
    check_change(BlockError::Time, &|block| block.header.running_ms = 801);
    check_change(BlockError::Time, &|block| block.header.running_ms = 699);
    check_change(BlockError::Time, &|block| {
        (block.header.time_ms, block.header.running_ms) = (state.header().time_ms - 1, 0);
    });
    check_change(BlockError::Header, &|block| block.header.closed_end += 1);
    let mut unsigned = fixture.create_replacement(1);
    unsigned.record.epoch_count += 1;
    for record in [fixture.create_replacement(2), unsigned] {
        let records = RecordList(vec![record]);
        check_change(BlockError::Record, &|block| block.body.records = records.clone());
    }

    let start = State::from_origin(fixture.network.clone(), &fixture.origin).unwrap();
    let mut first = create_block(&start, 0, Body::default());
    assert_eq!(start.apply_block(&first).err(), Some(BlockError::Origin));
    first.body.origin.insert(fixture.origin.clone()).record = fixture.create_replacement(1).record;
    assert_eq!(start.apply_block(&first).err(), Some(BlockError::Origin));
}

#[test]
fn rogue_foreign_and_repeated_keys_are_refused() {
    type Fields = (Public, [u8; 48], [[u8; 32]; 2], Signature);
    let (fixture, stranger) =
        (Fixture::new(6, 1 << 20), Fixture::new(9, 1 << 20).secrets.remove(8));
    let (state, network_id) = (create_pending_state(&fixture, ANCHOR_SLOT).0, fixture.network.id());
    let announce_key = |index: usize| fixture.secrets[index].announce_key(&network_id);
    let [own, victim]: [Fields; 2] =
        [0, 1].map(|index| codec::decode(&announce_key(index).encode()).unwrap());
    let sign_key = |key: [u8; 48], proof| -> KeyAnnouncement {
        let message = (b"coreguard_ledger_key", network_id, own.0, key).encode();
        let signature = create_seed(0).derive_signing_key().sign(&message);
        codec::decode(&(own.0, key, proof, signature).encode()).unwrap()
    };
    let decode_point = |key| G1Projective::from(G1Affine::from_compressed(key).unwrap());
    // Its sum with the victim's key is a key whose secret voter zero has.
    let rogue_key = (decode_point(&own.1) - decode_point(&victim.1)).to_compressed();
    let apply_keys = |state, keys| apply_body(state, Body { keys, ..Body::default() });
    for keys in [
        vec![sign_key(rogue_key, own.2)],
        vec![sign_key(victim.1, victim.2)],
        vec![codec::decode(&(own.0, own.1, own.2, victim.3).encode()).unwrap()],
        vec![fixture.secrets[0].announce_key(&Hash::default())],
        vec![stranger.announce_key(&network_id)],
        vec![announce_key(0); 2],
    ] {
        assert_eq!(apply_keys(&state, keys).err(), Some(BlockError::Key));
    }
    let child = apply_keys(&state, vec![sign_key(own.1, own.2)]).unwrap();
    assert_eq!(child.voters().count_listed_keys(), 1);
}

/// Returns a state with every kind of content, and its snapshot.
fn create_snapshot(fixture: &Fixture) -> (State, Snapshot) {
    let (state, _) = create_pending_state(fixture, SETTLED_SLOT);
    let body = Body {
        origin: None,
        statements: vec![create_group(&state, Claim::Held, 50, 0..5)],
        keys: vec![fixture.secrets[1].announce_key(&fixture.network.id())],
        records: RecordList(vec![fixture.create_replacement(1)]),
        entries: vec![create_entry(1, SETTLED_SLOT, 1)],
    };
    let block = finalize_block(create_block(&state, state.header().time_ms + 1, body), 5);
    let state = commit_transition(&state, &state.apply_block(&block.block).unwrap());
    let snapshot = state.to_snapshot(block.certificate.clone());
    (state, snapshot)
}

#[test]
fn snapshot_with_any_altered_byte_is_refused() {
    let fixture = Fixture::new(6, 1 << 20);
    let (state, snapshot) = create_snapshot(&fixture);
    let verify_snapshot = |snapshot: &Snapshot| {
        snapshot.verify(fixture.network.clone(), fixture.origin.record.roster.clone(), None)
    };
    assert_eq!(verify_snapshot(&snapshot).unwrap().hash(), state.hash());
    let (bytes, mut errors) = (snapshot.encode(), Vec::new());
    for index in 0..bytes.len() {
        let mut altered = bytes.clone();
        altered[index] ^= 1 << (index % 8);
        if let Ok(altered) = codec::decode(&altered) {
            errors.push(verify_snapshot(&altered).err().unwrap_or_else(|| panic!("byte {index}")));
        }
    }
    use BlockError::{Certificate, Header, Key, UnknownVoters};
    assert!([Certificate, Header, Key, UnknownVoters].iter().all(|error| errors.contains(error)));
}

/// Indices have 16 bits, so a roster must be authenticated before its validators are numbered.
#[test]
fn snapshot_with_a_huge_roster_is_refused() {
    let fixture = Fixture::new(6, 1 << 20);
    let (bytes, base_hash) = (create_snapshot(&fixture).1.encode(), fixture.origin.base_hash);
    let encode_window = |records: &[ScheduleRecord]| {
        let mut chain_hash = base_hash;
        let records = Vec::from_iter(records.iter().map(|record| {
            chain_hash = extend_chain_hash(&chain_hash, &record.compute_hash());
            (record, chain_hash)
        }));
        (base_hash, records).encode()
    };
    let mut record = fixture.origin.record.clone();
    let window = encode_window(&[record.clone(), fixture.create_replacement(1).record]);
    let start = bytes.windows(window.len()).position(|part| part == window).unwrap();
    let validators = &mut Arc::make_mut(&mut record.roster).validators;
    validators.resize(70_000, validators[0].clone());
    let altered = [&bytes[..start], &encode_window(&[record]), &bytes[start + window.len()..]];
    let snapshot: Snapshot = codec::decode(&altered.concat()).unwrap();
    let result = snapshot.verify(fixture.network, fixture.origin.record.roster, None);
    assert_eq!(result.err(), Some(BlockError::Header));
}

#[test]
fn clock_jump_shortens_retention_by_at_most_eight_slots() {
    let mut fixture = Fixture::new(6, 100);
    fixture.origin.retention_time_ms = u64::from(ANCHOR_SLOT) * SLOT_MS;
    let lifetime = fixture.network.parameters().get_expiry_slot(0);
    for jump in [0, 5, 50, 1_000_000] {
        let (mut state, entry) = create_pending_state(&fixture, ANCHOR_SLOT);
        let mut elapsed = 0;
        while state.header().retained_start <= ANCHOR_SLOT {
            assert_eq!(state.get_status(&entry), Status::Pending);
            elapsed += 1;
            state = extend_state(&state, ANCHOR_SLOT + jump + elapsed, Body::default()).unwrap();
        }
        assert_eq!(elapsed, lifetime - jump.min(7), "a jump of {jump} slots");
        assert_eq!((state.get_status(&entry), state.count_entries()), (Status::Closed, 0));
    }
}

/// Returns the statement of a voter that has scanned `entries`, and whose store answers `has_shard`.
fn make_statement(state: &State, entries: &[Entry], has_shard: bool) -> Statement {
    let mut holdings = Holdings::default();
    holdings.set_term_start(0);
    holdings.finish_scan(entries.iter().copied(), Slot::MAX);
    holdings.draft_statement(state).complete(|_| Some(has_shard))
}

#[test]
fn unsettled_entry_is_not_denied() {
    let (state, _) = create_pending_state(&Fixture::new(6, 1 << 20), ANCHOR_SLOT);
    assert!(make_statement(&state, &[], false).claims.iterate_values().eq([Claim::Unknown]));
}

#[test]
fn repaired_shard_of_a_pending_entry_is_held() {
    let (state, _) = create_pending_state(&Fixture::new(6, 1 << 20), SETTLED_SLOT);
    assert!(make_statement(&state, &[], true).claims.iterate_values().eq([Claim::Held]));
}

#[test]
fn shard_of_a_closed_slot_does_not_delay_a_seal() {
    let (state, _) = create_pending_state(&Fixture::new(6, 1 << 20), SETTLED_SLOT);
    let state = apply_groups(&state, vec![create_group(&state, Claim::Held, 50, 0..5)]).unwrap();
    let statement = make_statement(&state, &[create_entry(0, 49, 1)], false);
    assert!(statement.lagging_cores.iterate_values().eq([false; 2]));
}

#[test]
fn known_loss_is_neither_denied_nor_sealed() {
    let (state, entry) = create_pending_state(&Fixture::new(6, 1 << 20), SETTLED_SLOT);
    let summarize_statement = |change: &dyn Fn(&mut Holdings)| {
        let mut holdings = Holdings::default();
        holdings.set_term_start(0);
        change(&mut holdings);
        holdings.finish_scan([], Slot::MAX);
        let statement = holdings.draft_statement(&state).complete(|_| Some(false));
        let is_lagging = statement.lagging_cores.iterate_values().next().unwrap();
        (statement.claims.iterate_values().next().unwrap(), is_lagging)
    };
    assert_eq!(summarize_statement(&|_| {}), (Claim::Denied, false));
    assert_eq!(summarize_statement(&|all| all.add_doubtful([entry])), (Claim::Unknown, false));
    let unregistered = create_entry(0, ANCHOR_SLOT, 1);
    assert_eq!(summarize_statement(&|all| all.add_doubtful([unregistered])), (Claim::Denied, true));
    assert_eq!(summarize_statement(&|all| all.add_loss(ANCHOR_SLOT + 1)), (Claim::Unknown, true));
    let add_checked_loss = |holdings: &mut Holdings| {
        holdings.add_loss(ANCHOR_SLOT + 1);
        holdings.set_registered_end(ANCHOR_SLOT + 1);
    };
    assert_eq!(summarize_statement(&add_checked_loss), (Claim::Unknown, false));
}

#[test]
fn deleted_slot_is_sealed_only_after_more_than_a_third_have_stated_a_deletion() {
    let fixture = Fixture::new(9, 50);
    let entry = create_entry(0, ANCHOR_SLOT, 0);
    let state = fixture.create_state(ANCHOR_SLOT, Body { entries: vec![entry], ..Body::default() });
    // The running time counts at most eight slots of this step.
    let state = extend_state(&state, 1_000, Body { entries: vec![entry], ..Body::default() });
    let state = state.unwrap();
    assert!(state.header().get_complete_start() <= ANCHOR_SLOT);
    let draft_statement = |state: &State| {
        let mut holdings = Holdings::default();
        holdings.set_term_start(0);
        holdings.set_deleted_end(900);
        holdings.finish_scan([], Slot::MAX);
        holdings.draft_statement(state).complete(|_| Some(false))
    };
    let statement = draft_statement(&state);
    assert!(statement.claims.iterate_values().eq([Claim::Unknown]));
    assert!(statement.lagging_cores.iterate_values().all(|is_lagging| is_lagging));
    assert_eq!((statement.sealed_end, statement.has_deleted), (0, true));

    let message = (b"coreguard_ledger_statement", state.hash(), &statement).encode();
    let apply_statements = |count| {
        let signatures = sign_message(&message, 0..count);
        apply_groups(&state, vec![StatementGroup { statement: statement.clone(), signatures }])
    };
    let threshold = state.parameters().confirmation_threshold() as ValIndex;
    let [unchanged, advanced] = [threshold - 1, threshold].map(|n| apply_statements(n).unwrap());
    assert_eq!(unchanged.header().complete_start, state.header().complete_start);
    let expected_start = state.parameters().get_oldest_retained_anchor(1_000);
    assert_eq!(advanced.header().complete_start, expected_start);
    let statement = draft_statement(&advanced);
    assert!(!statement.has_deleted && !statement.lagging_cores.iterate_values().any(|each| each));
}

#[test]
fn inherited_entries_of_the_own_term_are_ignored() {
    let (state, _) = create_pending_state(&Fixture::new(6, 1 << 20), SETTLED_SLOT);
    let (mut holdings, entries) = (Holdings::default(), [49, 50].map(|s| create_entry(0, s, 1)));
    holdings.set_term_start(50);
    holdings.set_inherited(entries.into());
    assert!(holdings.iterate_unsealing(&state, 0).eq([entries[0]]));
}
