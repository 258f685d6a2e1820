//! Submissions that came through RPC. They outlive their calls; the client does the failover.

use std::{
    collections::VecDeque,
    sync::{Arc, Weak},
};

use bytes::Bytes;
use coreguard_client::{
    Cause, Client, EventKind, ReportCheck, SignedPackage, SubmitError, SubmitEvent, SubmitOptions,
};
use coreguard_protocol::{
    CoreIndex, Package, Reason, VerifiedGuarantee, VerifiedReceipt, WorkPackageHash,
    messages::{GuaranteeKey, Stage},
};
use futures::{FutureExt, future::try_join_all};
use jam_types::AnyBytes;
use parking_lot::Mutex;
use tokio::{
    sync::{broadcast, watch},
    time::{Instant, sleep, sleep_until},
};

use crate::{
    backend::Backend,
    error::{Error, Failure, Outcome},
    limits::Call,
};

/// Running and ended submissions. At 1,023 validators, their receipts take up to 18 MB.
pub const MAX_SUBMISSION_COUNT: usize = 256;

/// How far a package has come.
#[derive(Clone)]
pub enum PackageState {
    Unknown,
    Submitting,
    /// A guarantor claims to have the package and its extrinsics.
    Received,
    Guaranteed(VerifiedGuarantee),
    Available(Arc<VerifiedReceipt>),
    Failed(Failure),
}

impl PackageState {
    pub fn is_final(&self) -> bool {
        matches!(self, Self::Available(_) | Self::Failed(_))
    }

    pub fn get_guarantee(&self) -> Option<&VerifiedGuarantee> {
        match self {
            Self::Guaranteed(guarantee) => Some(guarantee),
            Self::Available(receipt) => Some(receipt.guarantee()),
            _ => None,
        }
    }

    /// Returns whether the package is proven to get no correct receipt, whoever submits it.
    pub fn is_final_failure(&self) -> bool {
        matches!(self, Self::Failed(failure) if failure.outcome != Some(Outcome::Unknown))
    }

    /// Returns a higher value for a state that says more about the package.
    fn get_rank(&self) -> u8 {
        match self {
            Self::Available(_) => 4,
            _ if self.is_final_failure() => 3,
            Self::Guaranteed(_) => 2,
            Self::Submitting | Self::Received => 1,
            Self::Unknown | Self::Failed(_) => 0,
        }
    }
}

struct Entry {
    hash: WorkPackageHash,
    /// It exists while the submission runs.
    package: Weak<SignedPackage>,
    states: watch::Receiver<PackageState>,
}

/// The latest submissions, oldest first.
#[derive(Clone)]
pub struct Submissions {
    entries: Arc<Mutex<VecDeque<Entry>>>,
    /// The hash of each package whose submission starts, starts again or ends.
    changes: broadcast::Sender<WorkPackageHash>,
}

impl Default for Submissions {
    fn default() -> Self {
        Self { entries: Arc::default(), changes: broadcast::Sender::new(4 * MAX_SUBMISSION_COUNT) }
    }
}

impl Submissions {
    /// Returns the submission of `hash` that has come furthest, and the newest of several.
    pub fn find(&self, hash: WorkPackageHash) -> Option<watch::Receiver<PackageState>> {
        let entries = self.entries.lock();
        let states = entries.iter().filter(|entry| entry.hash == hash).map(|entry| &entry.states);
        states.max_by_key(|state| state.borrow().get_rank()).cloned()
    }

    /// Returns a running submission of the same bytes. The hash alone would also match one with a false
    /// core or false extrinsics.
    fn find_running(
        &self,
        hash: WorkPackageHash,
        package: &SignedPackage,
    ) -> Option<watch::Receiver<PackageState>> {
        let running = Vec::from_iter(
            (self.entries.lock().iter())
                .filter(|entry| entry.hash == hash && !entry.states.borrow().is_final())
                .filter_map(|entry| Some((entry.package.upgrade()?, entry.states.clone()))),
        );
        let is_same = |other: &SignedPackage| {
            other.core == package.core && other.extrinsics == package.extrinsics
        };
        running.into_iter().find(|(other, _)| is_same(other)).map(|(_, states)| states)
    }

    fn insert(
        &self,
        hash: WorkPackageHash,
        package: &Arc<SignedPackage>,
    ) -> Result<watch::Sender<PackageState>, Error> {
        let mut entries = self.entries.lock();
        if entries.len() == MAX_SUBMISSION_COUNT {
            let index = (entries.iter().position(|entry| entry.states.borrow().is_final())).ok_or(
                Error::Busy { quantity: "running submissions", limit: MAX_SUBMISSION_COUNT },
            )?;
            entries.remove(index);
        }
        let (sender, states) = watch::channel(PackageState::Submitting);
        entries.push_back(Entry { hash, package: Arc::downgrade(package), states });
        Ok(sender)
    }

    /// Submits `package`, and again if one of `parents` was unknown and has since appeared.
    ///
    /// A child's request can overtake that of its parent, which is invisible until its last byte. The
    /// child waits here, because each attempt would use its builder's admission rate.
    async fn submit_after_parents(
        &self,
        client: &Client,
        package: &SignedPackage,
        parents: &[WorkPackageHash],
        options: SubmitOptions,
    ) -> Result<VerifiedReceipt, SubmitError> {
        let deadline = Instant::now() + options.timeout;
        let window_end = client.parameters().get_signing_window(package.anchor_slot).end;
        let mut are_parents_found = parents.is_empty();
        let mut attempt_options = options;
        loop {
            let mut changes = self.changes.subscribe();
            let _ = self.changes.send(package.hash());
            let result = client.submit(package, attempt_options.clone()).boxed().await;
            let lacks_import = matches!(&result, Err(SubmitError::Unknown { cause: Cause::Refused(refusal), .. })
                if refusal.reason == Reason::UnknownRoot);
            if !lacks_import
                || are_parents_found
                || parents.iter().any(|&hash| self.has_state(hash, PackageState::is_final_failure))
            {
                return result;
            }
            tokio::select! {
                biased;
                () = client.wait_for_slot(window_end) => return result,
                () = sleep_until(deadline) => return result,
                hash = wait_for_change(&mut changes, parents) => {
                    let is_failed = |state: &_| matches!(state, PackageState::Failed(_));
                    if hash.is_some_and(|hash| self.has_state(hash, is_failed)) {
                        return result;
                    }
                }
                () = wait_for_guarantees(client, parents) => are_parents_found = true,
            }
            attempt_options.timeout = deadline.saturating_duration_since(Instant::now());
        }
    }

    fn has_state(&self, hash: WorkPackageHash, predicate: impl Fn(&PackageState) -> bool) -> bool {
        self.find(hash).is_some_and(|state| predicate(&state.borrow()))
    }
}

/// Returns the next of `changes` that is one of `hashes`, or `None` if one may have been missed.
async fn wait_for_change(
    changes: &mut broadcast::Receiver<WorkPackageHash>,
    hashes: &[WorkPackageHash],
) -> Option<WorkPackageHash> {
    loop {
        let hash = changes.recv().await.ok()?;
        if hashes.contains(&hash) {
            return Some(hash);
        }
    }
}

/// Looks `hashes` up once per slot until each has a guarantee, since another client may submit them.
async fn wait_for_guarantees(client: &Client, hashes: &[WorkPackageHash]) {
    loop {
        sleep(client.parameters().slot_duration()).await;
        let lookups =
            hashes.iter().map(|&hash| client.find_guarantee(GuaranteeKey::Package(hash)).boxed());
        if try_join_all(Vec::from_iter(lookups)).await.is_ok() {
            return;
        }
    }
}

/// A package with extrinsics of the lengths that it specifies. Guarantors check their hashes.
pub struct Upload {
    package: Package,
    extrinsics: Vec<Bytes>,
    /// The memory that `extrinsics` keep allocated.
    retained_len: usize,
}

impl Upload {
    pub fn from_parts(package: &[u8], extrinsics: Vec<AnyBytes>) -> Result<Self, Error> {
        let package = Package::decode(package)?;
        let expected: Vec<_> = package.extrinsic_specs().map(|spec| spec.len as usize).collect();
        if expected.len() != extrinsics.len() {
            let (expected, actual) = (expected.len(), extrinsics.len());
            return Err(Error::ExtrinsicCount { expected, actual });
        }
        for (index, (expected, extrinsic)) in expected.into_iter().zip(&extrinsics).enumerate() {
            if extrinsic.len() != expected {
                return Err(Error::ExtrinsicLength { index, expected, actual: extrinsic.len() });
            }
        }
        let retained_len = package.encoded().len() + package.extrinsics_len();
        Ok(Self {
            package,
            extrinsics: extrinsics.into_iter().map(Into::into).collect(),
            retained_len,
        })
    }

    /// Ignores the bundle's imported segments: guarantors fetch and prove those themselves.
    pub fn from_bundle(bundle: Bytes) -> Result<Self, Error> {
        let package = Package::decode_from_bundle(&bundle)?;
        let required = package.encoded().len() + package.extrinsics_len();
        if bundle.len() < required {
            return Err(Error::TruncatedBundle { required, actual: bundle.len() });
        }
        let mut remaining = bundle.slice(package.encoded().len()..);
        let extrinsics =
            package.extrinsic_specs().map(|spec| remaining.split_to(spec.len as usize)).collect();
        Ok(Self { package, extrinsics, retained_len: bundle.len() })
    }
}

impl Backend {
    /// Starts or joins a submission, and returns its first state for which `select` gives a value.
    pub async fn submit_until<T>(
        &self,
        call: &Call,
        core: CoreIndex,
        upload: Upload,
        select: impl Fn(&PackageState) -> Option<T>,
    ) -> Result<T, Error> {
        let mut states = self.start_submission(call, core, upload).await?;
        loop {
            match &*states.borrow_and_update() {
                PackageState::Failed(failure) => return Err(Error::Submission(failure.clone())),
                state if let Some(value) = select(state) => return Ok(value),
                _ => {}
            }
            states.changed().await.map_err(|_| Error::Cancelled)?;
        }
    }

    async fn start_submission(
        &self,
        call: &Call,
        core: CoreIndex,
        Upload { package, extrinsics, retained_len }: Upload,
    ) -> Result<watch::Receiver<PackageState>, Error> {
        self.check_core(core)?;
        let client = self.get_client().await?.clone();
        let signed = Arc::new(SignedPackage::new(core, &package, extrinsics));
        if let Some(states) = self.submissions.find_running(package.hash(), &signed) {
            return Ok(states);
        }
        let permit = call.reserve_submission(retained_len)?;
        let sender = self.submissions.insert(package.hash(), &signed)?;
        let (receiver, event_sender) = (sender.subscribe(), sender.clone());
        let on_event = move |event: SubmitEvent<'_>| {
            event_sender.send_if_modified(|state| apply_event(state, event.kind));
        };
        let checked = SubmitOptions { on_event: Some(Arc::new(on_event)), ..Default::default() };
        let submissions = self.submissions.clone();
        tokio::spawn(async move {
            let is_authorized = client.is_authorized(&package);
            let parents =
                Vec::from_iter(package.list_dependencies().into_iter().filter_map(|key| {
                    if let GuaranteeKey::Package(hash) = key { Some(hash) } else { None }
                }));
            let package = signed;
            let submit = async {
                // The check runs the package's program here, so a caller without an authorized key
                // gets it only after a receipt.
                if !is_authorized {
                    let report_check = ReportCheck::Skip;
                    client
                        .submit(&package, SubmitOptions { report_check, ..checked.clone() })
                        .await?;
                }
                submissions.submit_after_parents(&client, &package, &parents, checked).await
            };
            sender.send_replace(match submit.await {
                Ok(receipt) => PackageState::Available(Arc::new(receipt)),
                Err(error) => PackageState::Failed(error.into()),
            });
            let _ = submissions.changes.send(package.hash());
            drop(permit);
        });
        Ok(receiver)
    }
}

/// Returns whether `state` advanced. Several guarantors may report, so it never moves back.
fn apply_event(state: &mut PackageState, event: EventKind) -> bool {
    *state = match (&state, event) {
        (PackageState::Submitting, EventKind::Progress(progress))
            if progress.stage > Stage::Receiving =>
        {
            PackageState::Received
        }
        (PackageState::Submitting | PackageState::Received, EventKind::Guaranteed(guarantee)) => {
            PackageState::Guaranteed(guarantee)
        }
        _ => return false,
    };
    true
}
