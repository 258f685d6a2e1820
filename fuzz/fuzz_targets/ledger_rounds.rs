//! A voter survives any messages of the rounds, and makes only the genuine blocks final. The input is
//! the number of its blocks, and a sequence of messages, each after the index of its sender.
#![no_main]

use std::time::Duration;

use coreguard_fuzz::{define_target, ledger::LEDGER};
use coreguard_ledger::{Entry, Envelope, Host, Message, Origin, Position};
use coreguard_protocol::{
    EpochIndex, Public, RecordList, ScheduleRecord, Slot,
    codec::{Decode, Encode},
};
use coreguard_simulation::get_peer;

/// The time between two messages. A round times out after a few.
const MESSAGE_INTERVAL: Duration = Duration::from_millis(300);
const MAX_MESSAGE_COUNT: usize = 32;

/// A validator that holds every shard and reaches every peer.
struct FixedHost {
    time: Duration,
}

impl Host for FixedHost {
    fn get_monotonic_time(&self) -> Duration {
        self.time
    }

    fn get_raw_time(&self) -> Duration {
        self.time
    }

    fn get_network_time(&self) -> Option<Duration> {
        Some(self.time)
    }

    fn get_origin(&self) -> Option<Origin> {
        LEDGER.blocks[0].block.body.origin.clone()
    }

    fn get_records(&self, first_epoch: EpochIndex, max_count: usize) -> RecordList {
        LEDGER.schedule.get_records(first_epoch, max_count)
    }

    fn has_other_record(&self, _: &ScheduleRecord) -> bool {
        false
    }

    fn find_shard(&self, _: &Entry) -> Option<bool> {
        Some(true)
    }

    fn is_unreachable(&self, _: &Public) -> bool {
        false
    }
}

/// Returns the number of blocks that have become final.
fn check(data: &[u8]) -> Option<usize> {
    let (&block_count, mut data) = data.split_first()?;
    let block_count = usize::from(block_count) % LEDGER.blocks.len();
    let (view, mut replica) = LEDGER.replay_blocks(block_count);
    let next_block = &LEDGER.blocks[block_count].block;
    view.with_holdings(|holdings, state| {
        holdings.finish_scan(next_block.body.entries.iter().copied(), Slot::MAX);
        holdings.confirm_head(state);
    });
    let mut host = FixedHost { time: Duration::from_millis(next_block.header.time_ms) };
    replica.advance(&host);
    let messages = std::iter::from_fn(|| <(u8, Envelope)>::decode(&mut data).ok());
    for (sender, envelope) in messages.take(MAX_MESSAGE_COUNT) {
        // Two of the eight senders are not voters.
        replica.handle_message(&host, get_peer((sender % 8).into()).id.0, envelope);
        host.time += MESSAGE_INTERVAL;
        replica.advance(&host);
    }
    let blocks = replica.take_effects().blocks;
    for (actual, expected) in blocks.iter().zip(&LEDGER.blocks) {
        assert_eq!(actual.block.block, expected.block);
    }
    Some(blocks.len() - block_count)
}

fn build_seeds() -> Vec<Vec<u8>> {
    let mut seeds = Vec::new();
    for (block_count, certified) in LEDGER.blocks.iter().enumerate() {
        let (block, height) = (&certified.block, block_count as u64);
        let received = LEDGER.messages.iter().filter(|(_, sent)| sent.position.height == height);
        let received = Vec::from_iter(received.map(|(host, sent)| (*host as u8, sent.clone())));
        let Some((sender, Envelope { position, .. })) = received.first().cloned() else { continue };
        let hash = block.header.compute_hash();
        let statement = block.body.statements.first().map(|group| group.statement.clone().into());
        let others = [
            Message::Status(1),
            Message::GetEntries(hash, vec![0, 1]),
            Message::Entries(hash, block.body.entries.clone()),
            Message::GetBlock(hash),
            Message::Block(block.clone().into()),
            Message::Suspects(vec![1]),
        ];
        let encode_message = |position: Position, message| (sender, position, message).encode();
        let others = others.into_iter().chain(statement.map(Message::GetSignature));
        let others = Vec::from_iter(others.flat_map(|message| encode_message(position, message)));
        let received = Vec::from_iter(received.iter().map(Encode::encode));
        let (prefix, (first, rest)) = (vec![block_count as u8], received.split_at(1));
        seeds.push([prefix.clone(), received.concat()].concat());
        seeds.push([prefix, first.concat(), others, rest.concat()].concat());
    }
    assert!(seeds.iter().any(|seed| check(seed) == Some(1)), "no seed makes a block final");
    seeds
}

define_target!(check, build_seeds);
