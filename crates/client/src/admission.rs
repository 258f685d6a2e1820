//! What a builder may submit to a core, and how much of that it uses.

use std::fmt;

use coreguard_protocol::{
    ChainView, CoreBudget, CoreIndex, Parameters, Public, Quota, Roster, Slot, messages::BudgetUse,
};
use coreguard_refine::BuilderAuthorizer;
use coreguard_request::methods::GetBudgetUse;
use futures::future::join_all;

use crate::{Client, Error};

/// The limits of one builder on one core in the current epoch, and their use.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct AdmissionStatus {
    /// The core.
    pub core: CoreIndex,
    /// What the core admits from all its builders.
    pub budget: CoreBudget,
    /// The builder's own limits.
    pub quota: Quota,
    /// The answer of the current guarantor that has admitted most, unverified. It is `None` if none
    /// of them answers.
    pub recent_use: Option<BudgetUse>,
}

impl Client {
    /// Returns the status of `builder` on each core that accepts it.
    pub async fn fetch_admission(&self, builder: Public) -> Result<Vec<AdmissionStatus>, Error> {
        let (epoch, slot) = (&self.fetch_latest_epoch().await?, self.get_current_slot());
        let budget = CoreBudget::new(self.parameters(), epoch.roster());
        let authorized = list_quotas(self.parameters(), epoch.roster(), builder);
        let fetch_status = async |(core, quota)| {
            let (request, group) = ((core, builder), epoch.get_guarantors(core, slot));
            let requests = (group.into_iter().flatten()).map(|index| {
                self.call::<GetBudgetUse>(epoch.get_validator(index).to_peer(), &request)
            });
            let answers = join_all(requests).await.into_iter().flatten();
            let recent_use = answers.max_by_key(|answer| answer.core_package_count);
            AdmissionStatus { core, budget, quota, recent_use }
        };
        Ok(join_all(authorized.into_iter().map(fetch_status)).await)
    }

    /// Returns the cores that accept `builder` in the current epoch.
    pub async fn fetch_authorized_cores(&self, builder: Public) -> Result<Vec<CoreIndex>, Error> {
        let epoch = self.fetch_latest_epoch().await?;
        let quotas = list_quotas(self.parameters(), epoch.roster(), builder);
        Ok(quotas.into_iter().map(|(core, _)| core).collect())
    }

    /// Returns the most bytes of a package that the quota of `builder` on `core` allows in `slot`, or
    /// `None` if that core does not authorize it. An unknown epoch limits nothing.
    pub(crate) fn find_max_quota_len(
        &self,
        core: CoreIndex,
        builder: Public,
        slot: Slot,
    ) -> Option<usize> {
        let Some(epoch) = self.schedule.get_epoch_at(slot) else { return Some(usize::MAX) };
        find_quota(epoch.roster(), core, builder).map(Quota::get_max_len)
    }
}

/// Returns the quota of `builder` on each core that accepts it, in the order of the cores.
pub(crate) fn list_quotas(
    parameters: &Parameters,
    roster: &Roster,
    builder: Public,
) -> Vec<(CoreIndex, Quota)> {
    (0..parameters.core_count())
        .filter_map(|core| Some((core, find_quota(roster, core, builder)?)))
        .collect()
}

/// Returns `None` if `core` does not accept `builder`.
fn find_quota(roster: &Roster, core: CoreIndex, builder: Public) -> Option<Quota> {
    let hash = BuilderAuthorizer { core, builder }.hash();
    roster
        .iterate_authorizers(core)
        .any(|other| other == hash)
        .then(|| roster.get_quota(core, hash))
}

impl fmt::Display for AdmissionStatus {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let (core, CoreBudget { packages_per_slot, bytes_per_slot, .. }) = (self.core, self.budget);
        write!(
            formatter,
            "core {core} admits {packages_per_slot} packages and {bytes_per_slot} bytes per slot"
        )?;
        if self.quota != Quota::default() {
            let [packages, bytes] = [self.quota.packages_per_slot, self.quota.bytes_per_slot]
                .map(|limit| limit.map_or("any".into(), |limit| limit.to_string()));
            write!(
                formatter,
                ", and the builder's quota is {packages} packages and {bytes} bytes"
            )?;
        }
        let Some(used) = self.recent_use else { return Ok(()) };
        write!(
            formatter,
            "; in the last slot, the core used {} packages and {} bytes, and the builder {} packages and {} bytes",
            used.core_package_count,
            used.core_bytes,
            used.builder_package_count,
            used.builder_bytes
        )
    }
}
