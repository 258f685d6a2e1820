//! A [`Bottleneck`] in each direction that several processes share.
//!
//! Each queue's `idle_at` is an atomic in a mapped file. With a lock, a process that is paused or
//! preempted while it holds it would block the others.

use std::{
    fs::File,
    io,
    sync::atomic::{AtomicU64, Ordering::Relaxed},
    time::Duration,
};

use rustix::time::{ClockId, clock_gettime};
use tokio::time::Instant;
use vm_memory::{FileOffset, MmapRegion, VolatileMemory};

use super::{SharedLink, bottleneck::Bottleneck};

const FILE_LEN: usize = 2 * size_of::<AtomicU64>();
const ORIGIN_SAMPLE_COUNT: usize = 8;

/// The discriminant is the index of the direction's atomic in the file.
#[derive(Clone, Copy)]
pub(super) enum Direction {
    Outgoing,
    Incoming,
}

#[derive(Debug)]
pub(super) struct SharedBottleneck {
    region: MmapRegion,
    rate_mbit: f64,
    /// The zero of `CLOCK_MONOTONIC`. The atomics count nanoseconds from it.
    origin: Instant,
}

impl SharedBottleneck {
    /// Maps `link.state_path`, which the first process creates.
    pub fn open(link: &SharedLink) -> io::Result<Self> {
        let mut options = File::options();
        let file = options.read(true).write(true).create(true).open(&link.state_path)?;
        file.set_len(FILE_LEN as u64)?;
        let region =
            MmapRegion::from_file(FileOffset::new(file, 0), FILE_LEN).map_err(io::Error::other)?;
        Ok(Self { region, rate_mbit: link.rate_mbit, origin: find_clock_origin() })
    }

    /// As [`Bottleneck::admit`].
    pub fn admit(
        &self,
        direction: Direction,
        len: usize,
        stride: usize,
        now: Instant,
    ) -> (usize, Instant) {
        let offset = direction as usize * size_of::<AtomicU64>();
        let idle_at_ns: &AtomicU64 =
            self.region.get_atomic_ref(offset).expect("offset is aligned and below FILE_LEN");
        let mut admission = (0, now);
        idle_at_ns.update(Relaxed, Relaxed, |idle_at_ns| {
            let mut queue = Bottleneck { idle_at: self.origin + Duration::from_nanos(idle_at_ns) };
            admission = queue.admit(Some(self.rate_mbit), len, stride, now);
            (queue.idle_at - self.origin).as_nanos() as u64
        });
        admission
    }
}

/// A preemption between the two clock reads makes a sample too late, so the earliest one is used.
fn find_clock_origin() -> Instant {
    let samples = (0..ORIGIN_SAMPLE_COUNT).map(|_| {
        let elapsed = Duration::try_from(clock_gettime(ClockId::Monotonic));
        std::time::Instant::now() - elapsed.expect("CLOCK_MONOTONIC is not negative")
    });
    samples.min().expect("ORIGIN_SAMPLE_COUNT is not zero").into()
}
