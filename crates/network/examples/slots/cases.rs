//! The simulated networks. Most follow the scenario file of the same name.

use std::time::Duration;

use coreguard_network::simulation::Link;

/// The delays of ten hosts in three regions. A round trip takes the sum of two: 14 to 180 ms.
const REGION_DELAYS_MS: &[u64] = &[7, 60, 7, 90, 7, 7, 60, 90, 7, 60];

#[derive(Clone, Copy)]
pub struct Case {
    /// Each core has a builder and three guarantors.
    pub core_count: u16,
    /// Validators without a package.
    pub assurer_count: u16,
    /// Whether each guarantor sends a shard to every assurer, instead of a third of all validators.
    pub is_full_fan_out: bool,
    pub link: Link,
    /// The rate of four in five validators.
    pub throttled_mbit: Option<u64>,
    /// How many consecutive hosts share a link, and that link.
    pub bottleneck: Option<(usize, Link)>,
    pub delays_ms: &'static [u64],
    pub has_stalls: bool,
}

pub fn list_cases() -> Vec<(&'static str, Case)> {
    let create_link =
        |mbit, queue_ms| Link { mbit, queue: Duration::from_millis(queue_ms), ..Link::default() };
    let create_lossy_link = |loss| Link { loss, ..Link::default() };
    let local = Case {
        core_count: 8,
        assurer_count: 0,
        is_full_fan_out: false,
        link: Link::default(),
        throttled_mbit: None,
        bottleneck: None,
        delays_ms: &[0],
        has_stalls: false,
    };
    let wan = Case {
        core_count: 5,
        assurer_count: 18,
        link: create_lossy_link(0.0001),
        delays_ms: REGION_DELAYS_MS,
        ..local
    };
    let slow_links = Case {
        core_count: 10,
        assurer_count: 0,
        link: create_lossy_link(0.002),
        throttled_mbit: Some(200),
        ..wan
    };
    // One machine of `target.toml`. With the assurers behind the same tunnel, as many shards enter
    // it as leave it, which is the load that the other machines would cause.
    let target =
        Case { core_count: 2, assurer_count: 341, is_full_fan_out: true, delays_ms: &[1], ..local };
    let create_tunnel = |mbit, queue_ms| Case {
        bottleneck: Some((usize::MAX, create_link(mbit, queue_ms))),
        has_stalls: true,
        ..target
    };
    let jitter = Duration::from_millis(10);
    vec![
        ("full-size", local),
        ("full-size-stalls", Case { has_stalls: true, ..local }),
        ("fast-links", Case { core_count: 2, link: create_link(5_000, 50), ..local }),
        ("jitter", Case { link: Link { jitter, ..local.link }, ..local }),
        ("shared-bottleneck", Case { bottleneck: Some((6, create_link(800, 50))), ..local }),
        ("wan", wan),
        ("wan-loss", Case { link: create_lossy_link(0.01), ..wan }),
        ("slow-links", slow_links),
        ("target", target),
        ("target-stalls", Case { has_stalls: true, ..target }),
        ("target-loss", Case { has_stalls: true, link: create_lossy_link(0.01), ..target }),
        ("target-wan", Case { has_stalls: true, delays_ms: REGION_DELAYS_MS, ..target }),
        ("tunnel", create_tunnel(800, 50)),
        ("tunnel-shallow", create_tunnel(800, 10)),
        ("tunnel-deep", create_tunnel(800, 200)),
        ("tunnel-fast", create_tunnel(1_500, 50)),
        ("tunnel-wan", Case { delays_ms: REGION_DELAYS_MS, ..create_tunnel(1_500, 50) }),
    ]
}
