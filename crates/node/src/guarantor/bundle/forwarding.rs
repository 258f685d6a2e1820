//! Passes an upload that outlasts the lead's assignment on to the next group.
//!
//! On a slow link a second upload would take as long as the first, and could meet the next rotation
//! too. The former lead acts as a builder, which anyone may, so the next group need not trust it.

use coreguard_network::{ReceiveHalf, SendHalf, Stream, TrafficClass};
use coreguard_protocol::{
    ChainView, PeerDetails, Reason, codec,
    messages::{MAX_STATUS_LEN, PART_LEN, Status, kind},
};
use parking_lot::Mutex;
use tokio::time::{sleep_until, timeout, timeout_at};

use super::{BundleTransfer, buffer::BundleReader};
use crate::{
    guarantor::handle::Job,
    request::{Request, RequestError},
    timing::{FORWARDING_ADMISSION_TIMEOUT, MESSAGE_TIMEOUT},
};

impl BundleTransfer {
    /// Waits for the end of the assignment. If `extrinsics` are still arriving then, returns them and a
    /// stream to the next group.
    pub(super) async fn prepare_forwarding(
        &self,
        job: &Job,
        extrinsics: &Mutex<Option<BundleReader>>,
    ) -> Option<(Stream, BundleReader)> {
        let slot = self.chain.timing.slot;
        // A fast upload that starts at the end of the assignment can still be signed in the slot of grace.
        sleep_until((job.release_deadline - slot).max(job.admission_instant + slot / 3)).await;
        let get_partial_reader = || extrinsics.lock().clone().filter(BundleReader::is_partial);
        get_partial_reader()?;
        Some((self.find_next_lead(job).await?, get_partial_reader()?))
    }

    /// Returns a stream on which a current guarantor has admitted the job's package.
    async fn find_next_lead(&self, job: &Job) -> Option<Stream> {
        let slot = self.chain.get_current_slot().max(job.assignment.release_end_slot() - 1);
        let epoch = self.chain.get_epoch_at(slot)?;
        for index in epoch.get_guarantors(job.core, slot)? {
            let submission = self.start_submission(job, epoch.get_validator(index).to_peer());
            if let Ok(Ok(stream)) = timeout(FORWARDING_ADMISSION_TIMEOUT, submission).await {
                return Some(stream);
            }
        }
        None
    }

    async fn start_submission(&self, job: &Job, peer: PeerDetails) -> Result<Stream, RequestError> {
        let mut stream =
            self.endpoint.open(&peer, kind::SUBMIT_AND_WATCH, TrafficClass::Critical).await?;
        stream.send([&job.core.to_le_bytes()[..], job.package.encoded()].concat()).await?;
        match codec::decode(&stream.receive(MAX_STATUS_LEN).await?)? {
            Status::Progress(_) => Ok(stream),
            _ => Err(Reason::NotAssigned.into()),
        }
    }

    /// Sends `next_lead` the extrinsics in `received` and then the rest of them from `request`, and
    /// sends the builder its statuses.
    pub(super) async fn forward_upload(
        &self,
        job: &Job,
        request: &mut Request,
        next_lead: Stream,
        received: BundleReader,
    ) -> Result<(), RequestError> {
        let Request { peer, sender: builder_sender, receiver: builder_receiver, transfer, .. } =
            request;
        let (mut sender, receiver) = next_lead.split();
        let forward_extrinsics = async {
            let memory = self.reserve_memory(job, *peer, Some(transfer)).await?;
            let mut remaining_len = builder_receiver.get_remaining_len();
            sender.begin_message(job.package.extrinsics_len()).await?;
            let read_end = job.package.imports_offset() - remaining_len;
            for offset in (job.package.encoded().len()..read_end).step_by(PART_LEN) {
                sender.write(received.copy_bytes(offset..read_end.min(offset + PART_LEN))).await?;
            }
            drop((received, memory));
            while remaining_len > 0 {
                let part = builder_receiver.read_exact(PART_LEN.min(remaining_len));
                let part = timeout(MESSAGE_TIMEOUT, part).await??;
                remaining_len -= part.len();
                sender.write(part).await?;
            }
            sender.finish();
            Ok::<_, RequestError>(())
        };
        let forwarding = async {
            tokio::try_join!(forward_extrinsics, forward_statuses(receiver, builder_sender))
        };
        let settled_slot = self.chain.parameters().get_settled_slot(job.package.anchor_slot());
        match timeout_at(self.chain.get_instant(settled_slot), forwarding).await {
            Ok(Ok(_)) => Ok(()),
            // The builder must not count another guarantor's refusal as this one's too.
            _ => Err(Reason::NotAssigned.into()),
        }
    }
}

async fn forward_statuses(
    mut receiver: ReceiveHalf,
    sender: &mut SendHalf,
) -> Result<(), RequestError> {
    while let Some(message) = receiver.receive_optional(MAX_STATUS_LEN).await? {
        if let Status::Refused(refusal) = codec::decode(&message)? {
            return Err(refusal.into());
        }
        sender.send(message).await?;
    }
    sender.finish();
    Ok(())
}
