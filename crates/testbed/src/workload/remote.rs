//! Learns the packages of other hosts' builders from the validators, as any outside builder would.
//!
//! Collecting each package's certificate would add a request per validator, package and host, so a
//! remote package counts as available once a validator has listed it a poll earlier.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use coreguard_client::Client;
use coreguard_network::TrafficClass;
use coreguard_protocol::{
    Hash, Slot, VerifiedGuarantee, WorkReportHash,
    messages::{GuaranteeKey, ListRequest, ListResponse},
};
use coreguard_recovery::Recovery;
use coreguard_request::{call, methods::ListGuarantees};
use rand::Rng;
use tokio::time::{MissedTickBehavior, interval, timeout};

use super::{Context, GIVE_UP_SLOTS, list_exporters};

const POLLS_PER_SLOT: u32 = 8;

/// Follows the remote rollups that local builders import from.
pub(super) struct Follower {
    context: Arc<Context>,
    client: Client,
    recovery: Recovery,
    /// The followed rollups, by the hashes of their authorizers.
    exporters: BTreeMap<Hash, usize>,
    known_reports: BTreeSet<WorkReportHash>,
}

/// Returns the rollups of other hosts that this host's builders import from.
pub(super) fn list_remote_exporters(context: &Context) -> BTreeSet<usize> {
    let layout = &context.layout;
    (0..layout.rollups.len())
        .filter(|&importer| layout.is_local_rollup(importer))
        .flat_map(|importer| {
            let loads = context.scenario.rollups[layout.rollups[importer].class].iterate_loads();
            loads.flat_map(move |load| {
                list_exporters(&context.scenario, &layout.rollups, importer, load)
            })
        })
        .filter(|&exporter| !layout.is_local_rollup(exporter))
        .collect()
}

impl Follower {
    pub fn new(context: Arc<Context>, client: Client, rollups: BTreeSet<usize>) -> Self {
        let exporters = (rollups.into_iter())
            .flat_map(|rollup| {
                let authorizers = context.layout.rollups[rollup].list_authorizers();
                authorizers.map(move |authorizer| (authorizer.hash().0, rollup))
            })
            .collect();
        let recovery = context.create_recovery(&client);
        Self { context, client, recovery, exporters, known_reports: BTreeSet::new() }
    }

    /// Polls one validator until it fails to answer, then another.
    pub async fn run(mut self) {
        let parameters = self.client.parameters().clone();
        let mut rng =
            self.context.scenario.derive_rng(("follower", self.context.layout.host_index as u32));
        let mut ticks = interval(parameters.slot_duration() / POLLS_PER_SLOT);
        ticks.set_missed_tick_behavior(MissedTickBehavior::Delay);
        self.context.sleep_until(0.0).await;
        let mut validator = rng.random_range(0..parameters.validator_count);
        let mut found = Vec::new();
        loop {
            ticks.tick().await;
            self.add_to_catalog(&found, true);
            match timeout(parameters.slot_duration() / 3, self.fetch_new_guarantees(validator))
                .await
            {
                Ok(Ok(guarantees)) => found = guarantees,
                _ => validator = rng.random_range(0..parameters.validator_count),
            }
            self.add_to_catalog(&found, false);
        }
    }

    async fn fetch_new_guarantees(&self, validator: u16) -> anyhow::Result<Vec<VerifiedGuarantee>> {
        let slot = self.client.get_current_slot();
        let epoch = self.client.fetch_epoch(self.client.parameters().get_epoch_index(slot)).await?;
        let peer = epoch.get_validator(validator).to_peer();
        let first_slot = slot.saturating_sub(GIVE_UP_SLOTS as Slot);
        let request = ListRequest { first_slot, end_slot: slot + 1, core: None, after: None };
        let (endpoint, class) = (self.client.endpoint(), TrafficClass::Reads);
        let ListResponse { entries, .. } =
            call::<ListGuarantees>(endpoint, &peer, class, &request).await?;
        let keys: Vec<_> = (entries.iter())
            .filter(|entry| !self.known_reports.contains(&entry.report_hash))
            .map(|entry| GuaranteeKey::Report(entry.report_hash))
            .collect();
        Ok(self.recovery.find_guarantees(&keys, class).await?.concat())
    }

    fn add_to_catalog(&mut self, guarantees: &[VerifiedGuarantee], is_available: bool) {
        let mut catalog = self.context.catalog.lock();
        for guarantee in guarantees {
            self.known_reports.insert(guarantee.report_hash());
            if let Some(&rollup) = self.exporters.get(&guarantee.report().authorizer_hash.0) {
                catalog.insert(rollup, guarantee, is_available);
            }
        }
    }
}
