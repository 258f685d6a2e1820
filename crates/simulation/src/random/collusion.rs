//! Draws the guarantees that faulty hosts forge together.

use std::collections::BTreeSet;

use coreguard_protocol::{Slot, VerifiedGuarantee};
use futures::future::join_all;
use rand::{
    Rng,
    seq::{IndexedRandom, IteratorRandom},
};

use crate::{Cluster, Forgery, HostIndex, Pair, RepeatedKey, TestPackage, Violation};

/// Scatter and clock skew keep a guarantee timely for less than this after its signing window.
const LATE_MARGIN_SLOTS: Slot = 10;
/// One report suffices for a dispute. The others exceed the length of a reply or of a lookup.
const FORGERY_COUNTS: [usize; 3] = [1, 5, 20];

pub struct Collusion {
    /// The hosts whose keys sign anything, including those that no longer hold an index.
    hosts: Vec<HostIndex>,
    /// One guarantee of each batch that was signed long after its signing window.
    late_guarantees: Vec<VerifiedGuarantee>,
}

impl Collusion {
    pub fn new(hosts: Vec<HostIndex>) -> Self {
        Self { hosts, late_guarantees: Vec::new() }
    }

    /// Returns reports that repeat one key of `honest`, signed by a current or a past pair.
    pub fn draw_forgeries(&mut self, cluster: &mut Cluster, honest: &TestPackage) -> Vec<Forgery> {
        let (current_slot, honest_slot) = (cluster.get_slot(), honest.signed.anchor_slot);
        let past_slot = cluster.rng.random_range(0..current_slot);
        let skipped_count = *[0, 0, 1, 2].choose(&mut cluster.rng).expect("there are choices");
        let mut slots = [current_slot, honest_slot, past_slot].into_iter().skip(skipped_count);
        let Some((pair, slot)) =
            slots.find_map(|slot| Some((self.draw_pair(cluster, slot)?, slot)))
        else {
            return Vec::new();
        };
        let key = *RepeatedKey::ALL.choose(&mut cluster.rng).expect("there are keys");
        let count = *FORGERY_COUNTS.choose(&mut cluster.rng).expect("there are counts");
        let is_late =
            cluster.parameters().get_signing_window(slot).end + LATE_MARGIN_SLOTS <= current_slot;
        // A second certified report from a package's own guarantors is outside P2.
        let could_dispute = key == RepeatedKey::PackageHash
            && (cluster.find_core(pair, slot), slot) == (Some(honest.signed.core), honest_slot)
            && !is_late;
        let has_shards = !could_dispute && cluster.rng.random_ratio(2, 3);
        tracing::info!(?pair, slot, ?key, count, is_late, has_shards, package = ?honest.hash(), "forging");
        let forgeries: Vec<_> = (0..count)
            .map(|_| cluster.forge(honest, key, pair, slot))
            .map(|forgery| if has_shards { forgery } else { forgery.withhold_shards() })
            .collect();
        self.late_guarantees.extend(is_late.then(|| forgeries[0].guarantee.clone()));
        forgeries
    }

    /// Reports each late guarantee for which the colluding hosts could obtain a certificate, and
    /// returns the number checked.
    pub async fn check_late_guarantees(&self, cluster: &mut Cluster) -> usize {
        let (client, cluster) = (&cluster.create_client(), &*cluster);
        let checks = self.late_guarantees.iter().map(|guarantee| async move {
            let assurers = cluster.list_assurers(client, guarantee).await;
            let validators: BTreeSet<_> = (assurers.iter().chain(&self.hosts))
                .map(|&host| cluster.get_host(host).validator)
                .collect();
            if validators.len() >= cluster.parameters().quorum() {
                let report = guarantee.report_hash();
                cluster.observer.report(Violation::LateCertificate { report, assurers });
            }
        });
        join_all(checks).await.len()
    }

    fn draw_pair(&self, cluster: &mut Cluster, slot: Slot) -> Option<Pair> {
        let pairs: Vec<_> = (self.hosts.iter())
            .flat_map(|&first| self.hosts.iter().map(move |&second| [first, second]))
            .filter(|&pair| pair[0] < pair[1] && cluster.find_core(pair, slot).is_some())
            .collect();
        pairs.into_iter().choose(&mut cluster.rng)
    }
}
