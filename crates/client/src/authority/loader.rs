//! Turns the desired-state file into a [`Target`], without blocking the executor on DNS.

use std::{collections::BTreeMap, convert::Infallible, path::Path, sync::Arc, time::Duration};

use coreguard_protocol::{AuthorizerHash, ChainView, Public, Roster, Schedule};
use coreguard_recovery::Resolver;
use tokio::{
    sync::watch,
    time::{Instant, sleep},
};

use super::{
    AuthorityError, Change, DesiredStateError, Target, check_quorum,
    exchange::count_indices,
    format_error,
    preview::list_changes,
    resolver::resolve_addresses,
    target::{parse_state, read_state_file},
};
use crate::Client;

const POLL_INTERVAL: Duration = Duration::from_millis(250);
/// A new rollup waits for a missing limit of its quota for half an epoch, and at most this long.
const MAX_QUOTA_WAIT: Duration = Duration::from_secs(600);

/// What the authority follows.
#[derive(Clone, Default)]
pub(super) struct LoadedState {
    /// The last valid version of the file, if there was one.
    pub target: Option<Target>,
    /// Why the current version is unusable.
    pub error: Option<String>,
    /// Whether the file is unchecked only because no quorum has answered yet.
    pub is_awaiting_quorum: bool,
}

impl LoadedState {
    pub fn from_target(target: Target) -> Self {
        Self { target: Some(target), ..Self::default() }
    }

    pub fn set_error(&mut self, error: &AuthorityError) {
        self.error = Some(format_error(error));
        self.is_awaiting_quorum = matches!(error, AuthorityError::BelowQuorum { .. });
    }

    /// Drops a target that a later record has made invalid, as one of an earlier process can. No further
    /// record could be signed for it.
    pub fn revalidate_target(self, schedule: &Schedule) -> Self {
        match self.target.as_ref().map(|target| target.check_roster(schedule)) {
            Some(Err(error)) => {
                let error = self.error.or(Some(format_error(&AuthorityError::from(error))));
                Self { error, ..Self::default() }
            }
            _ => self,
        }
    }
}

pub(super) struct Loader<'a> {
    client: Client,
    path: &'a Path,
    own_key: Public,
    resolver: Resolver,
    /// The last roster of the records file, whose validators are asked too.
    saved_roster: Arc<Roster>,
    /// Whether the schedule has the records of a quorum. Until then, its last roster may be old.
    is_schedule_fetched: bool,
    needs_quorum: bool,
    /// The text that was last loaded, and the epoch in which its names were resolved.
    loaded_version: Option<(String, u32)>,
    /// The contents of a `path` that is not a regular file. A second read of a pipe is empty, or blocks.
    piped_text: Option<String>,
}

impl<'a> Loader<'a> {
    pub fn new(
        client: Client,
        path: &'a Path,
        own_key: Public,
        resolver: Resolver,
        saved_roster: Arc<Roster>,
    ) -> Self {
        Self {
            client,
            path,
            own_key,
            resolver,
            saved_roster,
            is_schedule_fetched: false,
            needs_quorum: true,
            loaded_version: None,
            piped_text: None,
        }
    }

    /// Accepts the final records of any validators that answer.
    pub fn without_quorum(self) -> Self {
        Self { needs_quorum: false, ..self }
    }

    /// Loads the file whenever it changes, and once per epoch for its DNS names.
    pub async fn follow_file(&mut self, state: &watch::Sender<LoadedState>) -> Infallible {
        // The file was complete when the operator started the authority.
        let (mut adoption_times, mut reload_time) = (BTreeMap::new(), None);
        if let Some(Target { roster, .. }) = &state.borrow().target {
            adoption_times
                .extend(roster.authorizers.iter().flatten().map(|&hash| (hash, Instant::now())));
        }
        loop {
            sleep(POLL_INTERVAL).await;
            let epoch = self.client.get_current_epoch_index();
            let version = self.read_text().ok().map(|text| (text, epoch));
            let is_rollup_due = reload_time.is_some_and(|time| Instant::now() >= time);
            if version.is_some() && version == self.loaded_version && !is_rollup_due {
                continue;
            }
            match self.load_file().await {
                Ok(mut target) => {
                    reload_time = self.defer_rollups(&mut target, &mut adoption_times);
                    if state.borrow().target.as_ref() != Some(&target) {
                        let first_epoch = self.client.schedule.end_epoch();
                        tracing::info!(first_epoch, "the desired state changed");
                        self.log_revocations(&target.roster);
                    }
                    state.send_replace(LoadedState::from_target(target));
                }
                Err(error) => {
                    state.send_modify(|state| state.set_error(&error));
                    sleep(self.client.get_authority_poll_interval()).await;
                }
            }
        }
    }

    /// Removes each new rollup from `target` while the rest of its quota may still be written, which is
    /// until its entry of `adoption_times`. Returns when the first of them is due.
    fn defer_rollups(
        &self,
        target: &mut Target,
        adoption_times: &mut BTreeMap<AuthorizerHash, Instant>,
    ) -> Option<Instant> {
        let (schedule, now) = (&self.client.schedule, Instant::now());
        let epoch_duration =
            schedule.parameters().slot_duration() * schedule.parameters().epoch_slots;
        let (wait, old) =
            ((epoch_duration / 2).min(MAX_QUOTA_WAIT), schedule.get_last_record().roster);
        let additions = target.removals.list_incomplete_additions(&old, &target.roster);
        let deferred = additions.into_iter().filter_map(|(core, hash)| {
            let time = *adoption_times.entry(hash).or_insert_with(|| {
                tracing::info!(
                    core,
                    ?wait,
                    "a new rollup lacks a limit of its quota, so it waits for one"
                );
                now + wait
            });
            (time > now).then(|| {
                let quota_entry = target.roster.get_quota(core, hash).to_entry(hash);
                Arc::make_mut(&mut target.roster).authorizers[usize::from(core)]
                    .retain(|&entry| entry != hash && Some(entry) != quota_entry);
                time
            })
        });
        deferred.min()
    }

    /// Calls [`Self::load_text`] for the file's current contents.
    pub async fn load_file(&mut self) -> Result<Target, AuthorityError> {
        self.loaded_version = None;
        let (text, epoch) = (self.read_text()?, self.client.get_current_epoch_index());
        let target = self.load_text(&text).await?;
        self.loaded_version = Some((text, epoch));
        Ok(target)
    }

    fn read_text(&mut self) -> Result<String, AuthorityError> {
        let is_stream = self.path.metadata().is_ok_and(|metadata| !metadata.is_file());
        let text = match self.piped_text.take().filter(|_| is_stream) {
            Some(text) => text,
            None => read_state_file(self.path)?,
        };
        self.piped_text = is_stream.then(|| text.clone());
        Ok(text)
    }

    /// Returns the target that `text` describes, checked against the validators' records.
    pub async fn load_text(&mut self, text: &str) -> Result<Target, AuthorityError> {
        let state = parse_state(self.path, text)?;
        let lookups = resolve_addresses(&self.resolver, state.list_addresses()).await;
        let mut quorum_check = Ok(());
        if !self.is_schedule_fetched {
            let mut roster = self.client.schedule.get_last_record().roster;
            state.copy_resolved(&lookups, &mut Arc::make_mut(&mut roster).validators);
            let answers = self.client.pull_from_all(&[&roster, &self.saved_roster]).await;
            if self.needs_quorum {
                quorum_check = check_quorum(&self.client, count_indices(&answers));
            }
            self.is_schedule_fetched = quorum_check.is_ok();
        }
        match Target::build(self.path, text, state, lookups, &self.client.schedule, self.own_key) {
            Err(error) if !error.is_transient() => Err(error),
            // Addresses, IP versions and omissions all depend on the last record.
            result => quorum_check.and(result),
        }
    }

    fn log_revocations(&self, roster: &Roster) {
        let changes =
            list_changes(&self.client.schedule.get_last_record().roster, roster, |_| true);
        let is_revocation = |change: &&Change| matches!(change, Change::RemoveAuthorizer { .. });
        let revocation_count = changes.iter().filter(is_revocation).count();
        if revocation_count > 0 {
            tracing::warn!(revocation_count, "the desired state revokes authorizations");
        }
    }
}

impl AuthorityError {
    /// Returns whether loading the same desired state may succeed later, or with newer records.
    pub(super) fn is_transient(&self) -> bool {
        use DesiredStateError::{Omission, UnresolvedAddress};
        matches!(
            self,
            Self::BelowQuorum { .. }
                | Self::DesiredState { source: UnresolvedAddress { .. } | Omission(_), .. }
        )
    }
}
