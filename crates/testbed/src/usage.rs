//! What validators used and did in an interval.

use std::{
    collections::BTreeMap,
    iter::Sum,
    ops::{AddAssign, Sub},
};

use coreguard_protocol::codec::{Decode, Encode};
use serde::{Deserialize, Serialize};

/// Totals over the validators, by the scenario's slot.
pub type SlotUsage = BTreeMap<u32, Usage>;

/// Counters of one validator process, or sums or differences of them.
#[derive(Clone, Debug, Default, PartialEq, Eq, Encode, Decode, Serialize, Deserialize)]
pub struct Usage {
    /// The length of the interval.
    pub elapsed_us: u64,
    /// CPU time by thread pool.
    pub cpu_us: BTreeMap<String, u64>,
    /// The time for which threads were runnable without a CPU, by thread pool.
    #[serde(default)]
    pub run_queue_us: BTreeMap<String, u64>,
    /// How often a thread was scheduled on a CPU.
    pub context_switch_count: u64,
    /// Syncs of files and directories.
    pub flush_count: u64,
    /// The time in those syncs.
    #[serde(default)]
    pub flush_us: u64,
    /// Shards that became durable.
    pub shard_count: u64,
    /// Datagrams sent.
    pub datagram_count: u64,
    /// UDP payload bytes sent.
    pub sent_bytes: u64,
    /// Sent bytes that QUIC declared lost.
    pub lost_bytes: u64,
    /// The bits that the pacer would have allowed at its rate at the end of each slot.
    #[serde(default)]
    pub pacer_bits: u64,
    /// Handshakes started.
    pub dial_count: u64,
    /// Streams opened, by their kind.
    pub stream_counts: BTreeMap<u8, u64>,
}

impl Usage {
    fn combine_with(&mut self, other: &Self, operation: fn(u64, u64) -> u64) {
        let apply = |left: &mut u64, right: u64| *left = operation(*left, right);
        for (pool, &cpu_us) in &other.cpu_us {
            apply(self.cpu_us.entry(pool.clone()).or_default(), cpu_us);
        }
        for (pool, &wait_us) in &other.run_queue_us {
            apply(self.run_queue_us.entry(pool.clone()).or_default(), wait_us);
        }
        for (&kind, &count) in &other.stream_counts {
            apply(self.stream_counts.entry(kind).or_default(), count);
        }
        apply(&mut self.pacer_bits, other.pacer_bits);
        apply(&mut self.dial_count, other.dial_count);
        apply(&mut self.elapsed_us, other.elapsed_us);
        apply(&mut self.context_switch_count, other.context_switch_count);
        apply(&mut self.flush_count, other.flush_count);
        apply(&mut self.flush_us, other.flush_us);
        apply(&mut self.shard_count, other.shard_count);
        apply(&mut self.datagram_count, other.datagram_count);
        apply(&mut self.sent_bytes, other.sent_bytes);
        apply(&mut self.lost_bytes, other.lost_bytes);
    }

    /// Returns `lost_bytes` over `sent_bytes`.
    pub fn get_lost_share(&self) -> f64 {
        self.lost_bytes as f64 / self.sent_bytes as f64
    }

    /// Returns each pool's CPU time in milliseconds, divided by `divisor`.
    pub fn get_mean_cpu_ms(&self, divisor: f64) -> BTreeMap<String, f64> {
        let get_mean_ms = |cpu_us: u64| cpu_us as f64 / 1e3 / divisor;
        self.cpu_us.iter().map(|(pool, &cpu_us)| (pool.clone(), get_mean_ms(cpu_us))).collect()
    }
}

impl AddAssign<&Self> for Usage {
    fn add_assign(&mut self, other: &Self) {
        self.combine_with(other, u64::saturating_add);
    }
}

impl Sub<&Self> for Usage {
    type Output = Self;

    fn sub(mut self, earlier: &Self) -> Self {
        self.combine_with(earlier, u64::saturating_sub);
        self
    }
}

impl<'a> Sum<&'a Self> for Usage {
    fn sum<I: Iterator<Item = &'a Self>>(items: I) -> Self {
        let mut total = Self::default();
        items.for_each(|usage| total += usage);
        total
    }
}

/// Adds each of `values` to the total of its slot.
pub fn add_slot_usage(totals: &mut SlotUsage, values: impl IntoIterator<Item = (u32, Usage)>) {
    for (run_slot, usage) in values {
        *totals.entry(run_slot).or_default() += &usage;
    }
}
