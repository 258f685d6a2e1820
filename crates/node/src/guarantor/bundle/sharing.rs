//! Sharing a bundle between guarantors (CE 134 and 202).
//!
//! Sending a large bundle to both co-guarantors would take the lead's uplink twice as long as the
//! builder's upload. So the first co-guarantor relays it to the second as it arrives, and the lead
//! offers the second a direct copy only when the relayed one should have arrived.

use std::{convert::Infallible, sync::Arc, time::Duration};

use coreguard_network::{CANCELLED, Error::Stopped, SendHalf, TrafficClass, get_transfer_time};
use coreguard_protocol::{
    MAX_PACKAGE_LEN, Package, Reason, ValIndex, VerifiedBundle, codec,
    messages::{MAX_SMALL_MESSAGE_LEN, ReportSignature, ShareHeader, kind},
};
use tokio::time::{Instant, sleep, sleep_until, timeout, timeout_at};

use super::{
    feed::{Feed, FeedWriter},
    imports::ResolvedImports,
};
use crate::{
    Milestone,
    guarantor::{Guarantor, admission::Origin, handle::Job, job::ShareState},
    request::{MESSAGE_TIMEOUT, Request, RequestError},
};

/// Below this length a second copy costs less than the relay's extra hop.
const MIN_RELAYED_LEN: usize = 2 << 20;
/// The share of the link rate that a healthy relay is expected to reach.
const EXPECTED_LINK_EFFICIENCY: f64 = 0.8;

impl Guarantor {
    /// Sends `feed` to both co-guarantors, in the background.
    pub(super) fn share(self: &Arc<Self>, job: &Arc<Job>, feed: Feed) {
        let mut co_guarantors = job.term.get_co_guarantors();
        if feed.bundle_len < MIN_RELAYED_LEN {
            return co_guarantors
                .into_iter()
                .for_each(|index| self.spawn_share(job, index, feed.clone()));
        }
        co_guarantors.sort_by_key(|&index| {
            let peer = self.endpoint.get_peer_state(&job.term.get_peer(index).id);
            (peer.is_unreachable, peer.rtt.unwrap_or(Duration::MAX))
        });
        let [relay, third] = co_guarantors;
        for index in co_guarantors {
            job.update(|state| state.handle_share(index, ShareState::Active));
        }
        let (guarantor, job) = (self.clone(), job.clone());
        self.supervisor.spawn("bundle share", async move {
            let direct_share = async {
                let relay_failure = job.wait_until(|state| state.needs_share(relay));
                tokio::select! {
                    biased;
                    () = relay_failure => {}
                    () = guarantor.wait_for_expected_arrival(feed.clone()) => {}
                }
                guarantor.run_share(&job, third, kind::SHARE_BUNDLE, feed.clone()).await;
            };
            let relayed_share = guarantor.run_share(&job, relay, kind::RELAY_BUNDLE, feed.clone());
            tokio::join!(biased; relayed_share, direct_share);
        });
    }

    /// Keeps offering the bundle to co-guarantors that have not signed, since its lead may have died.
    pub(in crate::guarantor) async fn repeat_shares(
        self: &Arc<Self>,
        job: &Arc<Job>,
        bundle: &VerifiedBundle,
    ) -> Infallible {
        let mut delay = self.chain.timing.share_repeat_delay;
        loop {
            sleep(delay).await;
            delay = self.chain.timing.slot.min(delay * 2);
            for index in job.term.get_co_guarantors() {
                if job.read(|state| state.needs_share(index)) {
                    self.spawn_share(job, index, Feed::from_bundle(bundle));
                }
            }
        }
    }

    /// Sends `feed` to one co-guarantor, in the background.
    fn spawn_share(self: &Arc<Self>, job: &Arc<Job>, receiver: ValIndex, feed: Feed) {
        job.update(|state| state.handle_share(receiver, ShareState::Active));
        let (guarantor, job) = (self.clone(), job.clone());
        self.supervisor.spawn("bundle share", async move {
            guarantor.run_share(&job, receiver, kind::SHARE_BUNDLE, feed).await
        });
    }

    /// Waits for as long as a healthy link would need to forward `feed` as its parts arrive.
    async fn wait_for_expected_arrival(&self, mut feed: Feed) {
        let link_mbit = self.settings.link_mbit.get();
        let mut arrival = Instant::now();
        while let Ok(Some(part)) = feed.next_part().await {
            arrival = arrival.max(Instant::now())
                + get_transfer_time(part.len(), link_mbit).div_f64(EXPECTED_LINK_EFFICIENCY);
        }
        sleep_until(arrival).await;
    }

    async fn run_share(&self, job: &Job, receiver: ValIndex, stream_kind: u8, feed: Feed) {
        let share = self.send_share(job, receiver, stream_kind, feed);
        let result = tokio::select! {
            biased;
            () = job.wait_until(|state| state.get_signature(receiver).is_some()) => return,
            // Once the package is available, a co-guarantor that still lacks the bundle cannot help.
            () = job.collector.wait_until_certified() => return,
            result = timeout_at(job.release_deadline, share) => result,
        };
        if let Err(error) = result.unwrap_or_else(|elapsed| Err(elapsed.into())) {
            tracing::debug!(receiver, %error, "a share failed");
            job.update(|state| state.handle_share(receiver, ShareState::Failed(error.0)));
        }
    }

    async fn send_share(
        &self,
        job: &Job,
        receiver: ValIndex,
        stream_kind: u8,
        feed: Feed,
    ) -> Result<(), RequestError> {
        let stream = self
            .endpoint
            .open(&job.term.get_peer(receiver), stream_kind, TrafficClass::Critical)
            .await?;
        let (mut sender, mut replies) = stream.split();
        let shard_count = self.chain.parameters().validator_count;
        let header = ShareHeader { core: job.core, shard_count, mappings: feed.mappings.clone() };
        // A refusal arrives on `replies`, also while the upload waits for its next part.
        let reply = tokio::select! {
            biased;
            reply = replies.receive(MAX_SMALL_MESSAGE_LEN) => reply?,
            Err(reason) = upload_bundle(&mut sender, header, feed) => return Err(reason),
        };
        job.add_signature(receiver, codec::decode::<ReportSignature>(&reply)?)?;
        Ok(replies.receive_end().await?)
    }

    pub async fn handle_share(self: &Arc<Self>, request: &mut Request) -> Result<(), RequestError> {
        let header: ShareHeader = request.receive(MAX_SMALL_MESSAGE_LEN).await?;
        if header.shard_count != self.chain.parameters().validator_count {
            return Err(Reason::BadMappings.into());
        }
        let Request { peer, kind, receiver, .. } = request;
        let bundle_len = timeout(MESSAGE_TIMEOUT, receiver.receive_len(usize::MAX)).await??;
        let prefix = timeout(MESSAGE_TIMEOUT, receiver.read_exact(bundle_len.min(MAX_PACKAGE_LEN)))
            .await??;
        let job = self
            .admit(header.core, Package::decode_from_bundle(&prefix)?, Origin::CoGuarantor(peer.0))
            .await?;
        if bundle_len > job.package.max_bundle_len() {
            return Err(Reason::Oversize.into());
        }

        let read_share = async {
            if ResolvedImports::resolve(self, &job.package).await?.mappings != header.mappings {
                return Err(Reason::BadMappings.into());
            }
            job.record(Milestone::Resolved);
            let mut writer = FeedWriter::new(&job, header.mappings, bundle_len);
            writer.append(prefix);
            if *kind == kind::RELAY_BUNDLE {
                let sender_index = job.term.find_co_guarantor(&peer.0);
                for third in job
                    .term
                    .get_co_guarantors()
                    .into_iter()
                    .filter(|&index| Some(index) != sender_index)
                {
                    self.spawn_share(&job, third, writer.subscribe());
                }
            }
            let remaining_len = writer.remaining_len();
            writer.append_from(receiver, remaining_len).await?;
            timeout(MESSAGE_TIMEOUT, receiver.receive_end()).await??;
            job.record(Milestone::Received);
            job.set_bundle(writer.finish().await?);
            Ok(())
        };
        if !self.race_source(&job, *peer, read_share).await? {
            receiver.stop(CANCELLED);
        }

        let signed = job.wait_for(|state| match state.get_signature(job.term.own_index) {
            Some(signed) => Some(Ok(signed)),
            None => state.get_failure().map(Err),
        });
        let signed = signed.await?;
        job.term.check_release(self.chain.parameters(), self.chain.now())?;
        request.reply(&signed).await
    }
}

async fn upload_bundle(
    sender: &mut SendHalf,
    header: ShareHeader,
    mut feed: Feed,
) -> Result<(), RequestError> {
    sender.send(codec::encode(&header)).await?;
    sender.begin_message(feed.bundle_len).await?;
    while let Some(part) = feed.next_part().await? {
        match sender.write(part).await {
            // The receiver has the bundle from another source, and still replies.
            Err(Stopped(CANCELLED)) => return Ok(()),
            result => result?,
        }
    }
    sender.finish();
    Ok(())
}
