//! A dry run: what a desired state changes, and when. It signs, offers and writes nothing.

use std::{net::SocketAddr, path::Path};

use coreguard_protocol::{
    AuthorizerHash, CoreIndex, EpochIndex, Public, Quota, Roster, ScheduleRecord, ValIndex,
    Validator,
};
use coreguard_recovery::create_system_resolver;

use super::{
    AuthorityError, Planner, ProgramId, check_answers, check_key, check_target,
    loader::Loader,
    records_file::read_records,
    replacements::{Holders, list_replaced},
    target::read_state_file,
};
use crate::Client;

/// One difference between a record and the one before it.
#[derive(Clone, Debug, PartialEq, Eq)]
#[allow(missing_docs)]
pub enum Change {
    ReplaceValidator {
        index: ValIndex,
        old_key: Public,
        new: Validator,
        has_answered: bool,
    },
    SetAddress {
        index: ValIndex,
        old: SocketAddr,
        new: SocketAddr,
    },
    SetBandersnatchKey {
        index: ValIndex,
    },
    AddAuthorizer {
        core: CoreIndex,
        authorizer: AuthorizerHash,
    },
    RemoveAuthorizer {
        core: CoreIndex,
        authorizer: AuthorizerHash,
    },
    SetQuota {
        core: CoreIndex,
        authorizer: AuthorizerHash,
        quota: Quota,
    },
    SetBlockInterval {
        block_ms: u32,
    },
    /// Without `bytes_per_slot`, its default applies.
    SetCoreBudget {
        packages_per_slot: u32,
        bytes_per_slot: Option<u32>,
    },
    AddProgram(ProgramId),
    RemoveProgram(ProgramId),
    /// The key signs the records after this one.
    SetAuthority(Public),
}

impl Planner {
    /// Returns each change that the file at `desired_state_path` would cause, with the first epoch
    /// in which it can apply. That assumes that each successor gets its shards within an epoch.
    ///
    /// It fails as the authority would, and works while an authority uses `records_path`.
    pub async fn preview_changes(
        &self,
        client: &Client,
        records_path: &Path,
        desired_state_path: &Path,
    ) -> Result<Vec<(EpochIndex, Change)>, AuthorityError> {
        let text = read_state_file(desired_state_path)?;
        self.preview_text_changes(client, records_path, desired_state_path, &text).await
    }

    /// As [`Self::preview_changes`], for the `text` that the caller has read from `desired_state_path`.
    pub async fn preview_text_changes(
        &self,
        client: &Client,
        records_path: &Path,
        desired_state_path: &Path,
        text: &str,
    ) -> Result<Vec<(EpochIndex, Change)>, AuthorityError> {
        let (schedule, own_key) = (client.schedule(), self.seed.derive_signing_key().public());
        let saved = read_records(client.network(), records_path)?;
        let (resolver, saved_roster) = (create_system_resolver(), saved.get_last_record().roster);
        let mut loader = Loader::new(
            client.clone(),
            desired_state_path,
            own_key,
            resolver,
            saved_roster.clone(),
        );
        let mut target = loader.load_text(text).await?;
        let answers = client.pull_from_all(&[&target.roster, &saved_roster]).await;
        client.sync_clock_with_answers(&answers).await;
        let mut epoch = check_answers(client, &answers)?;
        check_target(schedule, own_key, &target)?;
        check_key(schedule, own_key)?;
        // The authority first offers a record that it has saved.
        let mut pending = (saved.find_record(schedule.end_epoch()))
            .filter(|_| saved.find_difference(schedule).is_none());
        let has_answered = |key| answers.iter().any(|answer| answer.validator.ed25519 == key);
        let mut holders = Holders::fetch(client, &answers).await;
        let mut key_starts: Vec<_> = (0..client.parameters().validator_count)
            .map(|index| schedule.get_key_start(index).max(epoch))
            .collect();

        target.next_authority.take_if(|key| *key == schedule.get_authority());
        let (mut previous, mut changes) = (schedule.get_last_record(), Vec::new());
        let mut has_waited = false;
        while previous.roster != target.roster
            || target.next_authority.is_some()
            || pending.is_some()
        {
            // Refills end and stopped validators return in the time that is assumed for a handover.
            let ignores_holders = has_waited && holders.list_incomplete().is_empty();
            let limited = holders.limit_target(
                &previous.roster,
                &target,
                client.parameters(),
                ignores_holders,
            );
            let Some(record) = self.plan_after(client.network(), &previous, epoch, &limited)?
            else {
                epoch = previous.epochs().end - self.horizon_epochs.get();
                let completed = (0..key_starts.len()).filter(|&index| key_starts[index] < epoch);
                completed.for_each(|index| holders.assume_complete(index));
                has_waited = true;
                continue;
            };
            let record = pending.take().unwrap_or(record);
            let roster_changes = list_changes(&previous.roster, &record.roster, has_answered);
            changes.extend(roster_changes.into_iter().map(|change| (record.first_epoch, change)));
            let ScheduleRecord { next_authority, ref roster, .. } = record;
            changes
                .extend(next_authority.map(|key| (record.epochs().end, Change::SetAuthority(key))));
            holders.add_successors(&previous.roster, roster);
            for index in list_replaced(&previous.roster, roster) {
                key_starts[index] = record.first_epoch.max(epoch);
            }
            target.next_authority.take_if(|_| next_authority.is_some());
            previous = record;
        }
        Ok(changes)
    }
}

pub(super) fn list_changes(
    old: &Roster,
    new: &Roster,
    has_answered: impl Fn(Public) -> bool,
) -> Vec<Change> {
    let mut changes = Vec::new();
    for (index, (old, new)) in (0..).zip(old.validators.iter().zip(&new.validators)) {
        if old.ed25519 != new.ed25519 {
            let (old_key, has_answered) = (old.ed25519, has_answered(new.ed25519));
            changes.push(Change::ReplaceValidator {
                index,
                old_key,
                new: new.clone(),
                has_answered,
            });
            continue;
        }
        if old.address != new.address {
            let (old, new) = (old.address.into(), new.address.into());
            changes.push(Change::SetAddress { index, old, new });
        }
        if old.bandersnatch != new.bandersnatch {
            changes.push(Change::SetBandersnatchKey { index });
        }
    }
    for core in (0..).take(new.authorizers.len()) {
        let [old_hashes, new_hashes] =
            [old, new].map(|roster| Vec::from_iter(roster.iterate_authorizers(core)));
        changes.extend(
            subtract_items(&new_hashes, &old_hashes)
                .map(|authorizer| Change::AddAuthorizer { core, authorizer }),
        );
        changes.extend(
            subtract_items(&old_hashes, &new_hashes)
                .map(|authorizer| Change::RemoveAuthorizer { core, authorizer }),
        );
        changes.extend(new_hashes.into_iter().filter_map(|authorizer| {
            let quota = new.get_quota(core, authorizer);
            (quota != old.get_quota(core, authorizer)).then_some(Change::SetQuota {
                core,
                authorizer,
                quota,
            })
        }));
    }
    let block_ms = new.get_block_ms();
    changes
        .extend((block_ms != old.get_block_ms()).then_some(Change::SetBlockInterval { block_ms }));
    let [old_budget, budget] = [old, new].map(|roster| Change::SetCoreBudget {
        packages_per_slot: roster.get_packages_per_slot(),
        bytes_per_slot: roster.get_bytes_per_slot(),
    });
    changes.extend((budget != old_budget).then_some(budget));
    let (old, new) = (&old.code_hashes, &new.code_hashes);
    changes.extend(subtract_items(new, old).map(ProgramId).map(Change::AddProgram));
    changes.extend(subtract_items(old, new).map(ProgramId).map(Change::RemoveProgram));
    changes
}

fn subtract_items<T: Copy + PartialEq>(items: &[T], excluded: &[T]) -> impl Iterator<Item = T> {
    items.iter().copied().filter(|item| !excluded.contains(item))
}
