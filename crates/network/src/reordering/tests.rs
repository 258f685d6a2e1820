use super::*;

struct Receiver {
    buffer: ReorderBuffer<u64>,
    started_at: Instant,
}

impl Receiver {
    fn new() -> Self {
        let started_at = tokio::time::Instant::now().into_std();
        Self { buffer: ReorderBuffer::new(PacketFilter::default(), started_at), started_at }
    }

    /// Returns a receiver that got packet 0 `gap_ms` after packet 1.
    fn with_reordering(gap_ms: u64) -> Self {
        let mut receiver = Self::new();
        assert_eq!(receiver.receive_packets(0, &[1]), [1]);
        assert_eq!(receiver.receive_packets(gap_ms, &[0]), [0]);
        receiver
    }

    /// Returns the packets that quinn processes when `numbers` arrive at `time_ms`.
    fn receive_packets(&mut self, time_ms: u64, numbers: &[u64]) -> Vec<u64> {
        let now = self.started_at + Duration::from_millis(time_ms);
        let mut processed = numbers.to_vec();
        processed.retain(|&number| self.filter_packet(number, now));
        while let Some(number) = self.buffer.pop_datagram(now) {
            assert!(self.filter_packet(number, now));
            processed.push(number);
        }
        processed
    }

    fn filter_packet(&mut self, number: u64, now: Instant) -> bool {
        let (filter, mut is_accepted) = (self.buffer.filter.clone(), false);
        let process_datagram = || is_accepted = filter.check_number(number).is_ok();
        let is_processed = self.buffer.filter_datagram(process_datagram, || number, now);
        assert_eq!(is_processed, is_accepted);
        is_processed
    }
}

#[test]
fn losses_and_duplicates_alone_delay_no_packet() {
    let mut receiver = Receiver::new();
    assert_eq!(receiver.receive_packets(0, &[0, 2, 5]), [0, 2, 5]);
    assert_eq!(receiver.receive_packets(10, &[2, 0, 9]), [2, 0, 9]);
}

#[test]
fn packets_are_sorted_once_reordering_was_observed() {
    let mut receiver = Receiver::with_reordering(5);
    assert!(receiver.receive_packets(100, &[4, 3, 4, 6]).is_empty());
    assert_eq!(receiver.receive_packets(101, &[2]), [2, 3, 4]);
}

#[test]
fn gaps_time_out_together_after_twice_the_observed_reordering_up_to_a_limit() {
    for (gap_ms, timeout_ms) in [(0, 2), (5, 10), (900, 50)] {
        let mut receiver = Receiver::with_reordering(gap_ms);
        assert!(receiver.receive_packets(1_000, &[7]).is_empty());
        assert!(receiver.receive_packets(999 + timeout_ms, &[5, 3]).is_empty());
        assert_eq!(receiver.receive_packets(1_000 + timeout_ms, &[9]), [3, 5, 7]);
    }
}

#[test]
fn buffering_ends_a_minute_after_the_last_reordering() {
    let mut receiver = Receiver::with_reordering(0);
    assert_eq!(receiver.receive_packets(50_000, &[3, 2]), [2, 3]);
    assert_eq!(receiver.receive_packets(100_000, &[5, 4]), [4, 5]);
    assert_eq!(receiver.receive_packets(160_000, &[7]), [7]);
}
