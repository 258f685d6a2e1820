//! What a client needs to send a package to all three guarantors at once (CE 252).
//! `journal/direct-path.md` has the measurements.

use std::{
    collections::{BTreeMap, VecDeque},
    ops::RangeInclusive,
    time::Duration,
};

use coreguard_network::{PeerId, SendHalf, TrafficClass, get_transfer_time};
use coreguard_protocol::{
    Package, Public, ReportGuarantee, ValIndex, VerifiedGuarantee,
    codec::Encode,
    messages::{DirectHeader, MAX_GUARANTEE_LEN, MAX_OFFERED_PARENTS, PART_LEN},
};
use jam_types::VALS_PER_CORE;
use parking_lot::Mutex;
use tokio::sync::mpsc;

use super::failover::UploadPlan;
use crate::{Client, SignedPackage};

/// The most time that the three copies may occupy the uplink: 1.25 MB each at 500 Mbit/s. The two
/// further copies then cost less than the two trips that they save between regions.
const MAX_UPLOAD_TIME: Duration = Duration::from_millis(60);
/// On a faster link, trips are short, and the copies cost the builder more CPU time than they save.
const MAX_DIRECT_LEN: usize = 2 << 20;
/// The times on the uplink for which an upload is split. A shorter one gains nothing from a second path.
/// For a longer one the uplink is the limit, and only a lead can pass it on after a rotation.
const SPLIT_UPLOAD_TIMES: RangeInclusive<Duration> =
    Duration::from_millis(20)..=Duration::from_millis(450);
/// A guarantor finds an older parent in its own store.
const RECENT_GUARANTEE_COUNT: usize = 64;

/// The latest guarantees of this client's own packages, oldest first.
#[derive(Default)]
pub(crate) struct RecentGuarantees(Mutex<VecDeque<VerifiedGuarantee>>);

impl RecentGuarantees {
    pub(super) fn insert(&self, guarantee: &VerifiedGuarantee) {
        let mut guarantees = self.0.lock();
        guarantees.retain(|other| other.report_hash() != guarantee.report_hash());
        if guarantees.len() == RECENT_GUARANTEE_COUNT {
            guarantees.pop_front();
        }
        guarantees.push_back(guarantee.clone());
    }

    pub(super) fn is_empty(&self) -> bool {
        self.0.lock().is_empty()
    }

    /// Returns the newest guarantees of the packages that `package` imports from, as far as a header has room.
    fn list_parents(&self, package: &SignedPackage) -> Vec<ReportGuarantee> {
        let Ok(package) = Package::decode(&package.encoded) else { return Vec::new() };
        let (keys, mut total_len) = (package.list_dependencies(), 0);
        (self.0.lock().iter().rev())
            .filter(|parent| keys.iter().any(|key| key.is_match(parent)))
            .map(|parent| parent.guarantee().clone())
            .take_while(|parent| {
                total_len += parent.encoded_size();
                total_len <= MAX_GUARANTEE_LEN
            })
            .take(MAX_OFFERED_PARENTS)
            .collect()
    }
}

/// The direct attempts at one group. If one fails, a guarantor that has admitted the package shares it
/// with that member. So, as with a lead, all three have each package that one of them admits.
#[derive(Default)]
pub(super) struct DirectAttempts {
    /// The attempts that are neither late nor ended, and the sender of each one's share requests.
    running: BTreeMap<ValIndex, mpsc::UnboundedSender<ValIndex>>,
    /// Those of them that have admitted the package, in the order of their answers.
    admitted: Vec<ValIndex>,
    failed: Vec<ValIndex>,
    /// The guarantor that was last asked for shares, and how many of `failed` it was told.
    sharer: Option<(ValIndex, usize)>,
}

impl DirectAttempts {
    /// Returns the share requests for `guarantor`.
    pub fn add_attempt(&mut self, guarantor: ValIndex) -> mpsc::UnboundedReceiver<ValIndex> {
        let (sender, receiver) = mpsc::unbounded_channel();
        self.running.insert(guarantor, sender);
        receiver
    }

    pub fn handle_admission(&mut self, guarantor: ValIndex) {
        if self.running.contains_key(&guarantor) && !self.admitted.contains(&guarantor) {
            self.admitted.push(guarantor);
            self.request_shares();
        }
    }

    /// Notes that the attempt at `guarantor` is late or has ended.
    pub fn handle_failure(&mut self, guarantor: ValIndex) {
        if self.running.remove(&guarantor).is_some() {
            self.admitted.retain(|&other| other != guarantor);
            self.failed.push(guarantor);
            self.request_shares();
        }
    }

    fn request_shares(&mut self) {
        let Some(&sharer) = self.admitted.first() else { return };
        let previous = self.sharer.replace((sharer, self.failed.len()));
        let told_count =
            previous.filter(|&(other, _)| other == sharer).map_or(0, |(_, count)| count);
        for &receiver in &self.failed[told_count..] {
            // A guarantor that had the bundle already has stopped the upload.
            let _ = self.running[&sharer].send(receiver);
        }
    }
}

fn are_copies_short(upload_len: usize, rate_mbit: u32) -> bool {
    upload_len <= MAX_DIRECT_LEN
        && get_transfer_time(VALS_PER_CORE * upload_len, rate_mbit) <= MAX_UPLOAD_TIME
}

impl Client {
    /// Returns how a package of `upload_len` bytes is first sent to `group`. A split upload fails with
    /// any member, so it needs all three to be connected and prompt.
    pub(super) fn select_upload_plan(&self, upload_len: usize, group: &[Public]) -> UploadPlan {
        let is_healthy = |key: &Public| {
            self.endpoint.get_peer_state(&PeerId(*key)).is_connected
                && self.slow_guarantors.get_time(key).is_none()
        };
        let rate_mbit = self.endpoint.estimate_rate_mbit(group.iter().copied().map(PeerId));
        let upload_time = get_transfer_time(upload_len, rate_mbit);
        if group.iter().any(|key| self.outdated_guarantors.get_time(key).is_some()) {
            UploadPlan::Lead
        } else if are_copies_short(upload_len, rate_mbit) {
            UploadPlan::Copies
        } else if SPLIT_UPLOAD_TIMES.contains(&upload_time) && group.iter().all(is_healthy) {
            UploadPlan::Halves
        } else {
            UploadPlan::Lead
        }
    }

    pub(super) fn is_short_upload(&self, upload_len: usize) -> bool {
        are_copies_short(upload_len, self.endpoint.get_send_rate_mbit())
    }

    pub(super) fn build_direct_header(
        &self,
        package: &SignedPackage,
        aggregator: Option<ValIndex>,
        is_split: bool,
    ) -> DirectHeader {
        let parents = self.recent_guarantees.list_parents(package);
        DirectHeader { core: package.core, parents, aggregator, is_split }
    }
}

/// Sends the bundle parts of half `half_index`, if any. The halves alternate, so that a guarantor hashes
/// the extrinsics while they arrive.
pub(super) async fn upload_half(
    sender: &mut SendHalf,
    package: &SignedPackage,
    half_index: Option<usize>,
) -> coreguard_network::Result<()> {
    // In this class the two uploads take turns, so each leaves its guarantor time to forward two copies.
    if half_index.is_some() {
        sender.set_class(TrafficClass::Reads);
    }
    let (mut offset, mut half_lens) = (package.encoded.len(), [0; 2]);
    for extrinsic in &package.extrinsics {
        for part in extrinsic.chunks(PART_LEN) {
            let index = usize::from(half_lens[1] < half_lens[0]);
            if half_index == Some(index) {
                sender.begin_message(size_of::<u32>() + part.len()).await?;
                sender.write((offset as u32).encode().into()).await?;
                sender.write(extrinsic.slice_ref(part)).await?;
            }
            half_lens[index] += part.len();
            offset += part.len();
        }
    }
    sender.finish();
    Ok(())
}
