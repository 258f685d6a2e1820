//! The order in which streams get the uplink: by class, then first come, first served.

use std::collections::BTreeMap;

/// The priority of a stream's outgoing data, highest first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum TrafficClass {
    /// Sharing, imports and statuses.
    Critical,
    /// Shard distribution.
    Shards,
    /// Reads by non-validators. Connections in this class take turns.
    Reads,
    /// Tickets, repair and synchronization.
    Background,
}

const CLASS_COUNT: usize = 4;
/// A waiting class earns one byte for this many that higher classes send, so none starves.
const FLOOR_DIVISOR: i64 = 19;
/// With each multiple of this queued on its path, a connection's shards yield to those of other connections.
/// Guarantors that each sent a large shard at their full rate would overflow its receiver's link.
const SHARD_TURN_BYTES: u64 = 256 << 10;

/// A position in the queue. A stream keeps it while it is blocked, and so resumes ahead of later ones.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Position {
    /// The connection's turn in [`TrafficClass::Reads`]; 0 in other classes.
    turn: u64,
    sequence: u64,
}

/// The earliest turn in which a connection may send [`TrafficClass::Reads`] data again.
#[derive(Debug, Default)]
pub(crate) struct NextTurn(u64);

/// Queues of the streams, identified by `T`, that have data and can send it.
pub(crate) struct Scheduler<T> {
    queues: [BTreeMap<Position, T>; CLASS_COUNT],
    /// Bytes that each class may send ahead of higher classes.
    floor_credits: [i64; CLASS_COUNT],
    next_sequence: u64,
    current_turn: u64,
}

impl<T> Scheduler<T> {
    pub fn new() -> Self {
        let (queues, floor_credits) = Default::default();
        Self { queues, floor_credits, next_sequence: 0, current_turn: 0 }
    }

    pub fn is_empty(&self) -> bool {
        self.queues.iter().all(BTreeMap::is_empty)
    }

    /// Returns a position behind all earlier ones of `class`.
    pub fn allocate_position(&mut self, class: TrafficClass) -> Position {
        self.next_sequence += 1;
        let turn = if class == TrafficClass::Reads { self.current_turn } else { 0 };
        Position { turn, sequence: self.next_sequence }
    }

    /// Removes a stream of [`TrafficClass::Shards`] and ranks it by its connection's `queued_bytes`.
    pub fn update_position(
        &mut self,
        class: TrafficClass,
        position: &mut Position,
        queued_bytes: u64,
    ) {
        if class == TrafficClass::Shards {
            self.remove(class, *position);
            position.turn = queued_bytes / SHARD_TURN_BYTES;
        }
    }

    pub fn insert(&mut self, class: TrafficClass, position: Position, stream: T) {
        self.queues[class as usize].insert(position, stream);
    }

    pub fn remove(&mut self, class: TrafficClass, position: Position) {
        self.queues[class as usize].remove(&position);
    }

    /// Removes and returns the stream that sends next.
    pub fn pop(&mut self) -> Option<T> {
        let mut waiting = (0..CLASS_COUNT).filter(|&index| !self.queues[index].is_empty());
        let owed = waiting.clone().find(|&index| self.floor_credits[index] > 0);
        let index = owed.or_else(|| waiting.next())?;
        self.queues[index].pop_first().map(|(_, stream)| stream)
    }

    /// Takes the connection's turn for a popped stream. If the connection has already used that
    /// turn, moves `position` to its next one and returns `false`.
    pub fn take_turn(
        &mut self,
        class: TrafficClass,
        position: &mut Position,
        next_turn: &mut NextTurn,
    ) -> bool {
        if class != TrafficClass::Reads {
            return true;
        }
        if position.turn < next_turn.0 {
            position.turn = next_turn.0;
            return false;
        }
        self.current_turn = self.current_turn.max(position.turn);
        next_turn.0 = self.current_turn + 1;
        true
    }

    /// Accounts for `byte_count` bytes that a popped stream of `class` sent.
    pub fn record_sent(&mut self, class: TrafficClass, byte_count: usize) {
        let (index, byte_count) = (class as usize, byte_count as i64);
        if self.floor_credits[index] > 0 {
            self.floor_credits[index] -= byte_count;
            return;
        }
        for lower in index + 1..CLASS_COUNT {
            if !self.queues[lower].is_empty() {
                self.floor_credits[lower] += byte_count / FLOOR_DIVISOR;
            }
        }
    }
}
