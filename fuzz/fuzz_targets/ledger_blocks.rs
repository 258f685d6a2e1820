//! Only the genuine blocks and snapshots of a ledger verify, and a replica starts from any log.
//! The input is a selector, the number of blocks that precede the value, and the value.
#![no_main]

use std::sync::{Arc, LazyLock};

use coreguard_fuzz::{
    decode_canonical, define_target,
    ledger::{LEDGER, replay_log},
};
use coreguard_ledger::{
    AuthorityUpdate, CertifiedBlock, Record, Snapshot, State, Subject, Update, View, VoterLock,
};
use coreguard_protocol::{
    ChainView, RecordList,
    codec::{self, Encode},
    development,
};

/// By the number of blocks.
static VIEWS: LazyLock<Vec<Arc<View>>> = LazyLock::new(|| {
    (0..=LEDGER.blocks.len()).map(|count| LEDGER.replay_blocks(count).0).collect()
});

fn read_state<T>(block_count: usize, read: impl FnOnce(&State) -> T) -> T {
    read(VIEWS[block_count].state.read().as_ref().expect("the log starts with an origin"))
}

/// Returns the genuine snapshot at `height`, which must not be zero.
fn create_snapshot(height: usize) -> Snapshot {
    read_state(height, |state| state.to_snapshot(LEDGER.blocks[height - 1].certificate.clone()))
}

/// Returns an update with one authority block after the last block.
fn create_authority_update() -> AuthorityUpdate {
    let block = read_state(LEDGER.blocks.len(), |state| {
        state.create_authority_block(state.get_halt_time(), RecordList::default()).unwrap()
    });
    let block = CertifiedBlock::sign_as_authority(
        block,
        &development::get_authority_seed().derive_signing_key(),
    );
    AuthorityUpdate { snapshot: create_snapshot(LEDGER.blocks.len()), blocks: vec![block.into()] }
}

fn check_block(parent: &State, CertifiedBlock { block, certificate }: &CertifiedBlock) {
    // A leader can compute the header of any body, so the rules run without a certificate too.
    let is_valid = parent.apply_block(block).is_ok();
    if certificate.ballot.subject == Subject::Precommit(block.header.compute_hash())
        && certificate.is_valid(parent.voters())
    {
        assert!(LEDGER.is_final(&block.header));
        assert!(!is_valid || *block == LEDGER.blocks[block.header.height as usize - 1].block);
    }
}

fn verify_snapshot(snapshot: &Snapshot) -> Option<State> {
    let network = Arc::new(LEDGER.schedule.network().clone());
    let roster = LEDGER.schedule.get_epoch(snapshot.header.voter_epoch)?.roster().clone();
    let state = snapshot.verify(network, roster, None).ok()?;
    assert!(LEDGER.is_final(state.header()));
    let genuine = create_snapshot(state.header().height as usize);
    assert_eq!(state.to_snapshot(genuine.certificate.clone()).encode(), genuine.encode());
    Some(state)
}

fn check(data: &[u8]) -> Option<()> {
    let &[selector, block_count, ref data @ ..] = data else { return None };
    let block_count = usize::from(block_count) % VIEWS.len();
    match selector {
        0 => match decode_canonical(data)? {
            Update::Blocks(blocks) => {
                read_state(block_count, |parent| blocks.iter().for_each(|b| check_block(parent, b)))
            }
            Update::Snapshot(snapshot) => _ = verify_snapshot(&snapshot),
            Update::Authority(update) => {
                update.apply_blocks(&mut verify_snapshot(&update.snapshot)?).ok()?;
                assert_eq!(update.get_header(), create_authority_update().get_header());
            }
        },
        1 => {
            let lock = decode_canonical::<VoterLock>(data)?.lock?;
            read_state(block_count, |parent| check_block(parent, &lock));
        }
        _ => {
            let records = codec::decode_sequence::<Record>(data).ok()?;
            let checkpoint = replay_log(&LEDGER.schedule, records).1.create_checkpoint();
            let restored = replay_log(&LEDGER.schedule, checkpoint.clone()).1;
            assert_eq!(restored.create_checkpoint().encode(), checkpoint.encode());
        }
    }
    Some(())
}

fn build_seeds() -> Vec<Vec<u8>> {
    let authority_update = Arc::new(create_authority_update());
    let mut seeds = vec![
        ([0_u8, 0], Update::Authority(authority_update.clone())).encode(),
        ([2_u8, 0], Record::Authority(authority_update)).encode(),
        [&[2, 0], &codec::encode_sequence(&LEDGER.records[..4])[..]].concat(),
    ];
    for (index, block) in LEDGER.blocks.iter().enumerate() {
        let lock = VoterLock { position: Default::default(), lock: Some(block.clone()) };
        let snapshot = Box::new(create_snapshot(index + 1));
        let next = LEDGER.blocks.get(index + 1).cloned().map(Record::Final);
        let log = [Record::Snapshot(snapshot.clone())].into_iter().chain(next);
        seeds.extend([
            ([0, index as u8], Update::Blocks(vec![block.clone()])).encode(),
            ([0_u8, 0], Update::Snapshot(snapshot)).encode(),
            ([1, index as u8], lock).encode(),
            [&[2, 0], &codec::encode_sequence(log)[..]].concat(),
        ]);
    }
    seeds
}

define_target!(check, build_seeds);
