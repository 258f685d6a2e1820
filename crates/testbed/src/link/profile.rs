//! What one endpoint's link does to its traffic, at each time.

use std::{net::SocketAddr, ops::Range, path::PathBuf, time::Duration};

use serde::{Deserialize, Serialize};
use tokio::time::Instant;

/// The permanent properties of one endpoint's link.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct LinkProfile {
    /// The cap in each direction, in Mbit/s of IP packets.
    pub rate_mbit: Option<f64>,
    /// The path to each region. Empty for no delay and no loss.
    pub paths: Vec<Path>,
    /// The port of the first entry of `regions`.
    pub base_port: u16,
    /// The region of every endpoint of the run, by port.
    pub regions: Vec<u8>,
    /// The largest random extra delay of a sent datagram.
    pub jitter: Duration,
    /// A second cap, on the total traffic of several endpoints.
    pub shared_link: Option<SharedLink>,
    /// Seeds the losses and the jitter.
    pub seed: [u8; 32],
}

/// A link that all endpoints with the same `state_path` share.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct SharedLink {
    /// The file that holds the state of its queues.
    pub state_path: PathBuf,
    /// The cap in each direction, in Mbit/s of IP packets.
    pub rate_mbit: f64,
}

/// The one-way path from an endpoint to a region.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Path {
    /// Half of the round-trip time.
    pub delay: Duration,
    /// The probability that a datagram is lost.
    pub loss: f64,
}

/// A temporary fault of a link.
#[derive(Clone, Copy, Debug)]
pub enum Impairment {
    /// Adds this delay to everything sent.
    Delay(Duration),
    /// Sets the cap in each direction, in Mbit/s.
    Throttle(f64),
    /// Drops everything in both directions.
    Partition,
}

/// A link's state at one time.
#[derive(Clone, Copy, Debug)]
pub(super) struct Conditions {
    pub rate_mbit: Option<f64>,
    pub added_delay: Duration,
    pub is_partitioned: bool,
}

impl LinkProfile {
    /// Returns whether the link leaves all traffic unchanged.
    pub fn is_transparent(&self) -> bool {
        self.rate_mbit.is_none()
            && self.paths.is_empty()
            && self.jitter.is_zero()
            && self.shared_link.is_none()
    }

    pub(super) fn get_path(&self, destination: SocketAddr) -> Path {
        let region = self.regions.get(usize::from(destination.port().wrapping_sub(self.base_port)));
        region.and_then(|&region| self.paths.get(usize::from(region))).copied().unwrap_or_default()
    }

    pub(super) fn get_conditions(
        &self,
        impairments: &[(Range<Instant>, Impairment)],
        now: Instant,
    ) -> Conditions {
        let mut conditions = Conditions {
            rate_mbit: self.rate_mbit,
            added_delay: Duration::ZERO,
            is_partitioned: false,
        };
        for (_, impairment) in impairments.iter().filter(|(period, _)| period.contains(&now)) {
            match *impairment {
                Impairment::Delay(delay) => conditions.added_delay += delay,
                Impairment::Throttle(rate_mbit) => conditions.rate_mbit = Some(rate_mbit),
                Impairment::Partition => conditions.is_partitioned = true,
            }
        }
        conditions
    }
}
