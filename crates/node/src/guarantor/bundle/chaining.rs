//! A long share passes from the lead through one co-guarantor to the other (CE 245 and 202).
//!
//! Two copies would occupy the lead's uplink twice as long as the builder's upload. So the middle of
//! the chain forwards the parts as they arrive, and the end hears from the lead only how many bytes
//! exist. If the middle does not keep up with those, the end asks the lead for what it still lacks.

use std::{future::pending, sync::Arc, time::Duration};

use bytes::Bytes;
use coreguard_network::{CANCELLED, ReceiveHalf, SendHalf, TrafficClass};
use coreguard_protocol::{Reason, ValIndex, WorkPackageHash, codec, messages::kind};
use coreguard_request::{methods::ResumeShare, start_call};
use futures::FutureExt;
use tokio::{
    sync::{Mutex, mpsc},
    time::{sleep, timeout, timeout_at},
};

use super::{
    BundleTransfer,
    buffer::{BundleReader, BundleWriter, detach_part, receive_part},
    sharing::{CHAIN_CLASS, is_still_read, wait_until_supplied},
};
use crate::{
    guarantor::handle::Job,
    limits::MemoryPermit,
    request::{Request, RequestError},
    timing::{CHAIN_CHECK_INTERVAL, JOB_ARRIVAL_TIMEOUT, LEN_ANNOUNCEMENT_INTERVAL},
};

/// While the upload lasts, a second copy takes the lead's uplink from the middle of the chain. So
/// the middle is bypassed only if it forwards less than the upload's rate divided by this.
const MAX_CHAIN_SLOWDOWN: usize = 3;
/// If this many parts from the lead do not overtake the chain, the middle is not the bottleneck.
const MAX_PROBED_PART_COUNT: usize = 8;
/// What a stream of forwarded parts is charged while it waits for a source. Such streams then take at
/// most a quarter of those that their connection allows.
const WAITING_STREAM_COST: usize = super::EARLY_PART_BYTES_PER_PEER / 64;

/// Passes a source the parts that the middle of a chain forwards, and `None` after the last.
pub type PartReader = mpsc::Sender<Option<Bytes>>;
/// The lead's reader for the end of a chain. The lock admits one request at a time.
pub type DirectReader = Mutex<BundleReader>;

impl BundleTransfer {
    /// Sends the bytes of `reader`, which come from `lead`, to the end of the chain, in the background.
    pub(super) fn spawn_forwarding(
        self: &Arc<Self>,
        job: &Arc<Job>,
        lead: ValIndex,
        reader: BundleReader,
    ) {
        let (transfer, job) = (self.clone(), job.clone());
        self.supervisor.spawn("share forwarding", async move {
            let receiver = get_third(&job, lead);
            let forward = async {
                let (endpoint, peer) = (&transfer.endpoint, job.assignment.get_peer(receiver));
                let stream =
                    endpoint.open(&peer, kind::FORWARD_SHARE, TrafficClass::Critical).await?;
                let (mut sender, _replies) = stream.split();
                sender.send(codec::encode(&job.package.hash())).await?;
                transfer.send_parts(&mut sender, reader, CHAIN_CLASS).await
            };
            tokio::select! {
                biased;
                () = wait_until_supplied(&job, receiver) => {}
                // After a failure, `receiver` turns to the lead.
                _ = timeout_at(job.release_deadline, forward) => {}
            }
        });
    }

    /// Passes the parts that a co-guarantor forwards on `request` to a source of `package_hash`.
    ///
    /// A client can cause such a stream without that source. Unread, its bytes would use up the flow
    /// control window of the connection, so they are read at once, or the stream is refused.
    pub(super) async fn receive_forwarded_parts(
        &self,
        package_hash: WorkPackageHash,
        request: &mut Request,
    ) -> Result<(), RequestError> {
        let (peer, mut early_parts) = (request.peer, Vec::new());
        let find_reader = async {
            let (job, middle) = self.jobs.find_shared_job(package_hash, peer).await?;
            let reader = timeout(JOB_ARRIVAL_TIMEOUT, take_part_reader(&job, middle)).await?;
            Ok::<_, RequestError>(reader)
        };
        let reader = tokio::select! {
            biased;
            reader = find_reader => reader?,
            Err(error) = self.receive_early_parts(request, &mut early_parts) => return Err(error),
        };
        let mut early_parts = early_parts.into_iter();
        // The source drops its receiver when it ends.
        while let Some(reader) = &reader {
            let part = match early_parts.next() {
                Some((part, _memory)) => Some(part),
                None => tokio::select! {
                    biased;
                    part = receive_part(&mut request.receiver) => part?,
                    () = reader.closed() => break,
                },
            };
            let is_last = part.is_none();
            if reader.send(part).await.is_err() || is_last {
                break;
            }
        }
        request.receiver.stop(CANCELLED);
        request.sender.finish();
        Ok(())
    }

    /// Appends the parts on `request` to `parts`. It returns only an error, and is cancel-safe.
    async fn receive_early_parts(
        &self,
        request: &mut Request,
        parts: &mut Vec<(Bytes, MemoryPermit)>,
    ) -> Result<(), RequestError> {
        let charge =
            |len| self.early_part_memory.try_acquire(request.peer, len).ok_or(Reason::Overloaded);
        let _memory = charge(WAITING_STREAM_COST)?;
        while let Some((part, cost)) = receive_part(&mut request.receiver).await?.map(detach_part) {
            parts.push((part, charge(cost)?));
        }
        pending().await
    }

    /// Sends `receiver`, the end of a chain, the bytes from `position` on.
    pub(super) async fn send_remaining_parts(
        &self,
        job: &Job,
        receiver: ValIndex,
        position: usize,
        sender: &mut SendHalf,
    ) -> Result<(), RequestError> {
        let direct =
            job.assembly.direct_readers.lock().get(&receiver).and_then(|weak| weak.upgrade());
        let direct = direct.ok_or(Reason::NotFound)?;
        let send = async {
            let mut reader = direct.lock().await;
            reader.position = position;
            // It passes the share to the middle, which may read everything and forward nothing.
            self.send_parts(sender, reader.clone(), TrafficClass::Critical).await
        };
        timeout_at(job.release_deadline, send).await?
    }

    /// Fills `writer` at the end of a chain. `lens` has the announcements of `lead`.
    pub(super) async fn receive_through_chain(
        &self,
        job: &Job,
        lead: ValIndex,
        writer: &BundleWriter<'_>,
        lens: &mut ReceiveHalf,
    ) -> Result<(), RequestError> {
        let (middle, start_len) = (get_third(job, lead), writer.len());
        let mut chained = Box::pin(receive_from_middle(job, middle, writer));
        // Covers the detour, and a retransmission on each of its hops.
        let mut interval = CHAIN_CHECK_INTERVAL
            + 2 * (self.get_round_trip(job, lead) + self.get_round_trip(job, middle));
        let overtake = async {
            loop {
                wait_for_lag(writer, lens, interval).await;
                interval *= 2;
                let mut direct = self.resume_share(job, lead, writer.len()).await?;
                for _ in 0..MAX_PROBED_PART_COUNT {
                    if writer.receive_part(&mut direct).await? != Some(false) {
                        return Ok::<_, RequestError>(direct);
                    }
                }
            }
        };
        let overtaken = tokio::select! {
            biased;
            result = &mut chained => if result.is_ok() { return Ok(()) } else { None },
            result = overtake => Some(result),
        };
        match overtaken {
            None => self.receive_from_lead(job, lead, writer).await,
            Some(Ok(mut direct)) => {
                drop(chained);
                writer.receive_parts(&mut direct).await
            }
            // The lead may have died after it sent everything to the middle.
            Some(Err(_)) if writer.len() > start_len => Ok(chained.await?),
            Some(Err(error)) => Err(error),
        }
    }

    /// Fills `writer` at the end of a chain without the middle.
    pub(super) async fn receive_from_lead(
        &self,
        job: &Job,
        lead: ValIndex,
        writer: &BundleWriter<'_>,
    ) -> Result<(), RequestError> {
        writer.receive_parts(&mut self.resume_share(job, lead, writer.len()).await?).await
    }

    async fn resume_share(
        &self,
        job: &Job,
        lead: ValIndex,
        position: usize,
    ) -> Result<ReceiveHalf, RequestError> {
        tracing::debug!(lead, position, "asking the lead for the rest of a chained share");
        let (peer, request) =
            (job.assignment.get_peer(lead), (job.package.hash(), position as u32));
        let replies =
            start_call::<ResumeShare>(&self.endpoint, &peer, TrafficClass::Critical, &request);
        Ok(replies.await?.into_receiver())
    }
}

/// Tells `receiver`, the end of a chain, how many bytes `reader` has. It returns only an error, and
/// until it is dropped, `receiver` can ask for the bytes.
pub async fn announce_lens(
    job: &Job,
    receiver: ValIndex,
    sender: &mut SendHalf,
    mut reader: BundleReader,
) -> Result<(), RequestError> {
    let direct = Arc::new(DirectReader::new(reader.clone()));
    job.assembly.direct_readers.lock().insert(receiver, Arc::downgrade(&direct));
    while let Some(len) = reader.skip_arrived().await?
        && is_still_read(sender.send(codec::encode(&(len as u32))).await)?
    {
        sleep(LEN_ANNOUNCEMENT_INTERVAL).await;
    }
    sender.finish();
    pending().await
}

/// Inserts the parts that `middle` forwards, until the last.
pub async fn receive_from_middle(
    job: &Job,
    middle: ValIndex,
    writer: &BundleWriter<'_>,
) -> Result<(), Reason> {
    let (reader, mut parts) = mpsc::channel(1);
    job.assembly.part_readers.send_modify(|readers| {
        readers.retain(|(_, reader)| !reader.is_closed());
        readers.push((middle, reader));
    });
    while let Some(part) = parts.recv().await.ok_or(Reason::Timeout)? {
        writer.insert_forwarded_part(part)?;
    }
    Ok(())
}

/// Waits for a source that reads the parts from `middle`. Returns `None` once `job` needs no bundle.
async fn take_part_reader(job: &Job, middle: ValIndex) -> Option<PartReader> {
    let (readers, mut reader) = (&job.assembly.part_readers, None);
    let mut updates = readers.subscribe();
    loop {
        readers.send_if_modified(|readers| {
            let is_match =
                |(index, reader): &mut (_, PartReader)| *index == middle && !reader.is_closed();
            reader = readers.extract_if(.., is_match).next();
            false
        });
        if let Some((_, reader)) = reader.take() {
            return Some(reader);
        }
        tokio::select! {
            biased;
            () = job.wait_until(|state| !state.is_receiving()) => return None,
            _ = updates.changed() => {}
        }
    }
}

/// Returns when `writer` lags the lengths on `lens` by `interval`, and is falling behind quickly or
/// the lead's upload has ended. A slow builder causes neither.
async fn wait_for_lag(writer: &BundleWriter<'_>, lens: &mut ReceiveHalf, interval: Duration) {
    let mut receive_len = async || {
        let message = lens.receive(size_of::<u32>()).await.ok()?;
        Some(codec::decode::<u32>(&message).ok()? as usize)
    };
    let mut previous_len = writer.len();
    while let Some(mut announced_len) = receive_len().await {
        while let Some(Some(len)) = receive_len().now_or_never() {
            announced_len = len;
        }
        let min_growth = announced_len.saturating_sub(previous_len) / MAX_CHAIN_SLOWDOWN;
        let min_len = announced_len.min(writer.len() + min_growth);
        sleep(interval).await;
        if writer.len() < min_len {
            return;
        }
        previous_len = announced_len;
    }
    sleep(interval).await;
}

/// Returns the co-guarantor that is not `lead`.
fn get_third(job: &Job, lead: ValIndex) -> ValIndex {
    let [first, second] = job.assignment.get_co_guarantors();
    if first == lead { second } else { first }
}
