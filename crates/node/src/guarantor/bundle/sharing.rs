//! The sending side of a share (CE 134 and 244).

use std::{
    convert::Infallible,
    sync::{Arc, atomic::Ordering::Relaxed},
    time::Duration,
};

use bytes::Bytes;
use coreguard_network::{CANCELLED, Error::Stopped, SendHalf, TrafficClass};
use coreguard_protocol::{
    Reason, ValIndex, VerifiedBundle, codec,
    messages::{MAX_SMALL_MESSAGE_LEN, ReportSignature, ShareHeader, SharePlan, ShareRoute, kind},
};
use coreguard_runtime::Backoff;
use tokio::time::{sleep, timeout, timeout_at};

use super::{BundleTransfer, buffer::BundleReader, chaining::announce_lens};
use crate::{
    guarantor::{
        handle::Job,
        job::{JobState, ShareState},
    },
    limits::{LoadMonitor, Urgency},
    request::RequestError,
};

/// Below this length a second copy from the lead costs less than the extra hop of a chain.
const MIN_CHAINED_LEN: usize = 2 << 20;
/// In `Critical`, a chain would hold back replies to other cores' imports until its upload ends.
pub const CHAIN_CLASS: TrafficClass = TrafficClass::Shards;

/// What follows the first messages of a share.
enum Body {
    Empty,
    Parts(BundleReader),
    /// Only how many bytes have arrived.
    Lens(BundleReader),
}

impl BundleTransfer {
    /// Sends the package and the bytes of `reader` to both co-guarantors, in the background.
    pub(super) fn share(self: &Arc<Self>, job: &Arc<Job>, reader: BundleReader) {
        let mut co_guarantors = job.assignment.get_co_guarantors();
        co_guarantors.sort_by_key(|&index| {
            self.endpoint
                .get_peer_state(&job.assignment.get_peer(index).id)
                .rtt
                .unwrap_or(Duration::MAX)
        });
        let is_chained =
            is_long(&reader) && co_guarantors.iter().all(|&index| self.is_reachable(job, index));
        let routes = match is_chained {
            true => [ShareRoute::ChainMiddle, ShareRoute::ChainEnd],
            false => [ShareRoute::Direct; 2],
        };
        // The shares of earlier uploads say nothing about this one, even if they have yet to fail.
        job.assembly.share_generation.fetch_add(1, Relaxed);
        job.update(JobState::clear_shares);
        let has_imports = reader.max_end > job.package.imports_offset();
        for (receiver, route) in co_guarantors.into_iter().zip(routes) {
            let plan = codec::encode(&SharePlan { core: job.core, route, has_imports });
            let messages = vec![plan, job.package.encoded().clone()];
            let to_body = if route == ShareRoute::ChainEnd { Body::Lens } else { Body::Parts };
            self.spawn_share(job, receiver, kind::SHARE_PACKAGE, messages, to_body(reader.clone()));
        }
    }

    /// Keeps offering the bundle to co-guarantors that have not signed, since its lead may have died.
    pub(in crate::guarantor) async fn repeat_shares(
        self: &Arc<Self>,
        job: &Arc<Job>,
        bundle: &VerifiedBundle,
        load: &LoadMonitor,
    ) -> Infallible {
        // The retry budget counts shards, and this many of them hold one bundle.
        let shard_count = self.chain.parameters().recovery_threshold();
        let backoff = Backoff::new(self.chain.timing.share_repeat_delay, self.chain.timing.slot);
        let mut retry_index = 0;
        loop {
            sleep(backoff.get_full_delay(retry_index)).await;
            retry_index += 1;
            for index in job.assignment.get_co_guarantors() {
                if job.read(|state| state.needs_share(index))
                    && load.try_retry(shard_count, Urgency::Critical)
                {
                    self.share_bundle(job, bundle, index);
                }
            }
        }
    }

    /// Sends `bundle` to each co-guarantor that the builder's own copy has not reached.
    pub(in crate::guarantor) async fn serve_share_requests(
        self: &Arc<Self>,
        job: &Arc<Job>,
        bundle: &VerifiedBundle,
    ) -> Infallible {
        loop {
            self.share_bundle(job, bundle, job.wait_for(JobState::find_requested_share).await);
        }
    }

    /// Announces the signed package of `job` to each co-guarantor that shows no sign of it for half a
    /// slot. A builder that left out each guarantor in turn would otherwise get 1.5 times its rate.
    pub(in crate::guarantor) fn spawn_announcements(self: &Arc<Self>, job: &Arc<Job>) {
        for receiver in job.assignment.get_co_guarantors() {
            if job.read(|state| state.is_informed(receiver)) {
                continue;
            }
            let (transfer, job) = (self.clone(), job.clone());
            self.supervisor.spawn("package announcement", async move {
                let is_informed = job.wait_until(|state| state.is_informed(receiver));
                if timeout(transfer.chain.timing.slot / 2, is_informed).await.is_err() {
                    let announcement = transfer.announce_package(&job, receiver);
                    if let Ok(Err(error)) = timeout_at(job.deadline, announcement).await {
                        tracing::debug!(receiver, %error, "an announcement failed");
                    }
                }
            });
        }
    }

    async fn announce_package(&self, job: &Job, receiver: ValIndex) -> Result<(), RequestError> {
        let peer = job.assignment.get_peer(receiver);
        let mut stream =
            self.endpoint.open(&peer, kind::SHARE_PACKAGE, TrafficClass::Critical).await?;
        let plan =
            SharePlan { core: job.core, route: ShareRoute::Announcement, has_imports: false };
        stream.send_all([codec::encode(&plan), job.package.encoded().clone()]).await?;
        stream.finish();
        Ok(stream.receive_end().await?)
    }

    fn share_bundle(self: &Arc<Self>, job: &Arc<Job>, bundle: &VerifiedBundle, receiver: ValIndex) {
        let header = ShareHeader {
            core: job.core,
            shard_count: self.chain.parameters().validator_count,
            mappings: bundle.mappings().clone(),
        };
        let messages = vec![codec::encode(&header), bundle.encoded().clone()];
        self.spawn_share(job, receiver, kind::SHARE_BUNDLE, messages, Body::Empty);
    }

    /// Sends each part of `reader` as a message, and finishes the stream. A long share has
    /// `arriving_class` until all of it has arrived, and then passes the shards of its own package.
    pub(super) async fn send_parts(
        &self,
        sender: &mut SendHalf,
        mut reader: BundleReader,
        arriving_class: TrafficClass,
    ) -> Result<(), RequestError> {
        let is_long = is_long(&reader);
        while let Some(part) = reader.read_part().await? {
            let is_yielding = is_long && reader.is_arriving();
            sender.set_class(if is_yielding { arriving_class } else { TrafficClass::Critical });
            if !is_still_read(sender.send(part).await)? {
                return Ok(());
            }
        }
        sender.finish();
        Ok(())
    }

    fn spawn_share(
        self: &Arc<Self>,
        job: &Arc<Job>,
        receiver: ValIndex,
        stream_kind: u8,
        messages: Vec<Bytes>,
        body: Body,
    ) {
        job.update(|state| state.handle_share(receiver, ShareState::Active));
        let (transfer, job) = (self.clone(), job.clone());
        let generation = job.assembly.share_generation.load(Relaxed);
        self.supervisor.spawn("bundle share", async move {
            let share = transfer.send_share(&job, receiver, stream_kind, messages, body);
            let result = tokio::select! {
                biased;
                () = wait_until_supplied(&job, receiver) => return,
                result = timeout_at(job.release_deadline, share) => result,
            };
            if let Err(error) = result.unwrap_or_else(|elapsed| Err(elapsed.into())) {
                tracing::debug!(receiver, %error, "a share failed");
                // If an import is invalid, the builder needs this guarantor's own refusal.
                let mut is_resolved = job.assembly.is_resolved.subscribe();
                drop(timeout_at(job.release_deadline, is_resolved.wait_for(|&is| is)).await);
                // Releases before 0.2.0 refuse CE 244. Passing that on would end the builder's upload.
                let share = match (stream_kind, error.0.reason) {
                    (kind::SHARE_PACKAGE, Reason::Malformed | Reason::Unsupported) => {
                        ShareState::Incompatible
                    }
                    _ => ShareState::Failed(error.0),
                };
                job.update(|state| {
                    if job.assembly.share_generation.load(Relaxed) == generation {
                        state.handle_share(receiver, share);
                    }
                });
            }
        });
    }

    async fn send_share(
        &self,
        job: &Job,
        receiver: ValIndex,
        stream_kind: u8,
        messages: Vec<Bytes>,
        body: Body,
    ) -> Result<(), RequestError> {
        let peer = job.assignment.get_peer(receiver);
        let stream = self.endpoint.open(&peer, stream_kind, TrafficClass::Critical).await?;
        let (mut sender, mut replies) = stream.split();
        let upload = async {
            if !is_still_read(sender.send_all(messages).await)? {
                return Ok(());
            }
            match body {
                Body::Empty => sender.finish(),
                Body::Parts(reader) => self.send_parts(&mut sender, reader, CHAIN_CLASS).await?,
                Body::Lens(reader) => announce_lens(job, receiver, &mut sender, reader).await?,
            }
            Ok::<_, RequestError>(())
        };
        // A refusal arrives on `replies`, also while the upload waits for its next part.
        let reply = tokio::select! {
            biased;
            reply = replies.receive(MAX_SMALL_MESSAGE_LEN) => reply?,
            Err(error) = upload => return Err(error),
        };
        job.add_signature(receiver, codec::decode::<ReportSignature>(&reply)?)?;
        Ok(replies.receive_end().await?)
    }
}

/// Waits until `receiver` has signed, or the package is available and `receiver` can no longer help.
pub async fn wait_until_supplied(job: &Job, receiver: ValIndex) {
    tokio::select! {
        biased;
        () = job.wait_until(|state| state.get_signature(receiver).is_some()) => {}
        () = job.collector.wait_until_certified() => {}
    }
}

/// A receiver that has the bundle from another source stops the stream, and still replies.
pub fn is_still_read(send_result: coreguard_network::Result<()>) -> Result<bool, RequestError> {
    match send_result {
        Err(Stopped(CANCELLED)) => Ok(false),
        result => Ok(result.map(|()| true)?),
    }
}

fn is_long(reader: &BundleReader) -> bool {
    reader.max_end >= MIN_CHAINED_LEN
}
