//! Recent messages of honest validators, which faulty peers replay.

use std::collections::{BTreeMap, VecDeque};

use bytes::Bytes;
use coreguard_network::MessageContext;
use rand::{Rng, seq::IteratorRandom};

const SAMPLES_PER_POSITION: usize = 8;

/// What determines the type of a message.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Position {
    kind: u8,
    is_initiator: bool,
    message_index: usize,
}

impl From<&MessageContext> for Position {
    fn from(&MessageContext { kind, is_initiator, message_index, .. }: &MessageContext) -> Self {
        Self { kind, is_initiator, message_index }
    }
}

#[derive(Default)]
pub(crate) struct MessageSamples(BTreeMap<Position, VecDeque<Bytes>>);

impl MessageSamples {
    pub fn insert(&mut self, position: Position, message: Bytes) {
        let samples = self.0.entry(position).or_default();
        samples.push_front(message);
        samples.truncate(SAMPLES_PER_POSITION);
    }

    pub fn choose_message(&self, position: Position, rng: &mut impl Rng) -> Option<Bytes> {
        self.0.get(&position)?.iter().choose(rng).cloned()
    }

    /// Returns a request of each stream kind seen so far. Its messages may be from different streams.
    pub fn choose_requests(&self, rng: &mut impl Rng) -> BTreeMap<u8, Vec<Bytes>> {
        let mut requests = BTreeMap::<_, Vec<_>>::new();
        for &position in self.0.keys().filter(|position| position.is_initiator) {
            requests.entry(position.kind).or_default().extend(self.choose_message(position, rng));
        }
        requests
    }
}
