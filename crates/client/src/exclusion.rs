//! Decides from the validators' seals whether a package can still get a receipt.

use coreguard_protocol::{
    CoreIndex, Slot, VerifiedGuarantee, Votes, WorkPackageHash,
    messages::{ListPosition, SealScope},
};
use coreguard_request::seals::{SealTally, SlotVotes};

use crate::{Client, Error};

impl Client {
    /// Returns whether a quorum has excluded every report of the package of `guarantee`, which
    /// therefore never gets a receipt. `false` proves nothing.
    pub async fn is_package_excluded(&self, guarantee: &VerifiedGuarantee) -> Result<bool, Error> {
        let (anchor_slot, core) = (guarantee.anchor_slot(), Some(guarantee.core()));
        Ok(self.get_current_slot() >= self.parameters().get_settled_slot(anchor_slot)
            && self.read_exclusion(guarantee.package_hash(), anchor_slot, core).await?.0)
    }

    /// Returns whether a quorum has excluded every report of `package_hash`, and the guarantees of
    /// `anchor_slot` that it has not excluded.
    pub(crate) async fn read_exclusion(
        &self,
        package_hash: WorkPackageHash,
        anchor_slot: Slot,
        core: Option<CoreIndex>,
    ) -> Result<(bool, Vec<VerifiedGuarantee>), Error> {
        let (parameters, cores) = (self.parameters(), core.into_iter().collect());
        let scope = SealScope { anchor_slots: anchor_slot..anchor_slot.saturating_add(1), cores };
        // Validators close a slot at different times, so most tries can end after a few answers.
        let is_conclusive = |tally: &SealTally| {
            let SlotVotes { unlisted, listed, .. } = tally.count_votes(anchor_slot);
            let is_known = |votes: &Votes| votes.is_exclusion_known(parameters);
            is_known(&unlisted)
                && (!unlisted.is_excluded_by_quorum(parameters) || listed.values().all(is_known))
        };
        let min_count = parameters.confirmation_threshold();
        let SlotVotes { unlisted, mut listed, .. } =
            self.fetch_seals(scope, min_count, is_conclusive).await?.count_votes(anchor_slot);
        // A list has only report hashes, so each one that remains must prove to be another package's.
        listed.retain(|_, votes| !votes.is_excluded_by_quorum(parameters));
        let positions = listed.keys().map(|&report_hash| ListPosition { anchor_slot, report_hash });
        let guarantees = self.find_listed(positions.collect()).await?;
        let is_excluded = unlisted.is_excluded_by_quorum(parameters)
            && guarantees.len() == listed.len()
            && guarantees.iter().all(|guarantee| guarantee.package_hash() != package_hash);
        Ok((is_excluded, guarantees))
    }
}
