//! Decides the next schedule record. No I/O.
//!
//! A record is a function of the authority's seed, the previous record, the target and (only after
//! an outage longer than the horizon) the time. So an authority that lost its file and signs a
//! range again normally signs the same bytes.

use std::{num::NonZeroU32, sync::Arc};

use coreguard_protocol::{
    ChainView, EpochIndex, Network, NetworkError, Parameters, Roster, RosterError, Schedule,
    ScheduleRecord, Seed,
};

use super::Target;

/// The horizon is signed in this many records. Fewer would delay changes; more would lengthen the
/// history that validators keep.
const RECORDS_PER_HORIZON: u32 = 4;

/// The authority's secret, and how far ahead it signs.
#[derive(Clone, Debug)]
pub struct Planner {
    /// Derives the signing key and each record's entropy seed.
    pub seed: Seed,
    /// The number of epochs after the current one that records must cover. It is both the longest
    /// outage of the authority that the network survives, and the delay of every change.
    pub horizon_epochs: NonZeroU32,
}

impl Planner {
    /// One day with JAM's parameters.
    pub const DEFAULT_HORIZON_EPOCHS: NonZeroU32 = NonZeroU32::new(24).expect("24 is not zero");

    /// Creates a network whose first record covers the horizon.
    pub fn create_network(
        &self,
        parameters: Parameters,
        roster: Roster,
    ) -> Result<Network, NetworkError> {
        parameters.validate_new().map_err(NetworkError::Parameters)?;
        let first_record = ScheduleRecord {
            first_epoch: 0,
            epoch_count: self.horizon_epochs.saturating_add(1).get(),
            seed: self.derive_record_seed(&parameters.genesis_time_ms.to_le_bytes(), 0),
            next_authority: None,
            roster: Arc::new(roster),
        };
        Network::new(parameters, self.seed.derive_signing_key().public(), first_record)
    }

    /// Returns the record that `schedule` needs in `current_epoch`, if it needs one.
    pub fn plan_record(
        &self,
        schedule: &Schedule,
        current_epoch: EpochIndex,
        target: &Target,
    ) -> Result<Option<ScheduleRecord>, RosterError> {
        let next_authority = target.next_authority.filter(|key| *key != schedule.get_authority());
        let target = Target { next_authority, ..target.clone() };
        self.plan_after(schedule.network(), &schedule.get_last_record(), current_epoch, &target)
    }

    /// Returns the record after `previous`, if one is due. `target.next_authority` is a new key.
    pub(super) fn plan_after(
        &self,
        network: &Network,
        previous: &ScheduleRecord,
        current_epoch: EpochIndex,
        target: &Target,
    ) -> Result<Option<ScheduleRecord>, RosterError> {
        let (horizon_epochs, next_authority) = (self.horizon_epochs.get(), target.next_authority);
        let roster = step_roster(&previous.roster, &target.roster)?;
        let first_epoch = previous.epochs().end;
        // A handover does not wait for the horizon, in case the old key is at risk.
        if first_epoch > current_epoch.saturating_add(horizon_epochs) && next_authority.is_none() {
            return Ok(None);
        }
        let epoch_count = self.count_epochs(first_epoch, current_epoch);
        let seed = self.derive_record_seed(&network.id(), first_epoch);
        Ok(Some(ScheduleRecord {
            first_epoch,
            epoch_count,
            seed,
            next_authority,
            roster: Arc::new(roster),
        }))
    }

    /// Returns the records that lead from `previous` to `target`, one for each epoch. The last one also
    /// covers `current_epoch` and the usual length of a record.
    pub(super) fn plan_recovery(
        &self,
        network: &Network,
        previous: &ScheduleRecord,
        current_epoch: EpochIndex,
        target: &Roster,
    ) -> Result<Vec<ScheduleRecord>, RosterError> {
        let mut records = Vec::<ScheduleRecord>::new();
        loop {
            let previous = records.last().unwrap_or(previous);
            if *previous.roster == *target {
                return Ok(records);
            }
            let (first_epoch, roster) =
                (previous.epochs().end, step_roster(&previous.roster, target)?);
            let epoch_count =
                if roster == *target { self.count_epochs(first_epoch, current_epoch) } else { 1 };
            let seed = self.derive_record_seed(&network.id(), first_epoch);
            records.push(ScheduleRecord {
                first_epoch,
                epoch_count,
                seed,
                next_authority: None,
                roster: Arc::new(roster),
            });
        }
    }

    /// After an outage, one record spans the missed epochs, so that no more than one round of
    /// replacements takes effect without time to hand over shards.
    fn count_epochs(&self, first_epoch: EpochIndex, current_epoch: EpochIndex) -> u32 {
        let missed_epoch_count = current_epoch.saturating_sub(first_epoch);
        missed_epoch_count.saturating_add(self.horizon_epochs.get().div_ceil(RECORDS_PER_HORIZON))
    }

    fn derive_record_seed(&self, network_context: &[u8], first_epoch: EpochIndex) -> [u8; 32] {
        self.seed
            .derive_random_seed(&[b"record", network_context, &first_epoch.to_le_bytes()].concat())
    }
}

/// Returns `target`, except that replacements past the limit of one record are left for later ones.
fn step_roster(previous: &Roster, target: &Roster) -> Result<Roster, RosterError> {
    let mut roster = target.clone();
    let limit = previous.get_replacement_limit();
    let replacements = (roster.validators.iter_mut().zip(&previous.validators))
        .filter(|(new, old)| new.ed25519 != old.ed25519);
    for (count, (new, old)) in replacements.enumerate() {
        if previous.validators.iter().any(|other| other.ed25519 == new.ed25519) {
            return Err(RosterError::MovedKey(new.ed25519));
        }
        if count >= limit {
            *new = old.clone();
        }
    }
    Ok(roster)
}
