//! In a group that spans regions, the lead downloads the imports and they follow a chain (CE 237).
//!
//! Stripes would wait for a distant guarantor, and three downloads would triple the load on the
//! exporters, whose uplinks may be forwarding uploads. Each guarantor forwards segments in the order
//! in which they verify, whatever their source, and downloads the rest itself if the chain lags.

use std::{collections::VecDeque, sync::Arc};

use bytes::Bytes;
use coreguard_network::{CANCELLED, Stream, TrafficClass};
use coreguard_protocol::{
    ImportBuffer, Reason, SEGMENT_LEN, SegmentId, ValIndex, codec,
    messages::{MAX_COPIED_IMPORTS, MAX_COPY_REQUEST_LEN, ShareRoute, kind},
};
use tokio::{
    sync::watch,
    time::{timeout, timeout_at},
};

use super::{
    BundleTransfer, chaining::get_third, imports::verify_segments, sharing::wait_until_supplied,
};
use crate::{
    ImportPath,
    guarantor::handle::Job,
    request::{Request, RequestError},
    timing::MESSAGE_TIMEOUT,
};

/// Fewer imports accompany a long upload, whose own chain needs the uplinks.
const MIN_CHAINED_IMPORT_COUNT: usize = 1_024;
/// Batches take turns on this many streams, so that a lost packet holds back few later ones.
const STREAM_COUNT: usize = 8;

/// One guarantor's neighbours in a chain of imports. The default is no chain.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub struct ImportChain {
    pub previous: Option<ValIndex>,
    pub next: Option<ValIndex>,
}

impl ImportChain {
    /// Returns the neighbours of a co-guarantor to which `lead` has assigned `route`.
    pub fn from_route(job: &Job, lead: ValIndex, route: ShareRoute) -> Self {
        let third = get_third(job, lead);
        match route {
            ShareRoute::Direct => Self::default(),
            ShareRoute::ChainMiddle => Self { previous: Some(lead), next: Some(third) },
            ShareRoute::ChainEnd => Self { previous: Some(third), next: None },
        }
    }
}

impl BundleTransfer {
    /// Returns the neighbours of a lead.
    pub(super) fn plan_import_chain(&self, job: &Job) -> ImportChain {
        let [middle, end] = self.rank_co_guarantors(job);
        let is_chained = self.import_path == ImportPath::Any
            && job.package.import_count() >= MIN_CHAINED_IMPORT_COUNT
            && self.is_reachable(job, middle)
            && !self.is_within_stripe_range(job, end);
        ImportChain { previous: None, next: is_chained.then_some(middle) }
    }

    /// Sends `receiver` the segments of `buffer` as they are inserted, in the background. If
    /// `is_skipped`, it only tells `receiver` to expect none.
    pub(super) fn spawn_import_forwarding(
        &self,
        job: &Arc<Job>,
        receiver: ValIndex,
        mut buffer: watch::Receiver<ImportBuffer>,
        is_skipped: bool,
    ) {
        let (endpoint, job) = (self.endpoint.clone(), job.clone());
        self.supervisor.spawn("import forwarding", async move {
            let forward = async {
                let (peer, class) = (job.assignment.get_peer(receiver), TrafficClass::Critical);
                let open_stream = async || {
                    let mut stream = endpoint.open(&peer, kind::FORWARD_IMPORTS, class).await?;
                    stream.send(codec::encode(&job.package.hash())).await?;
                    Ok::<_, RequestError>(stream)
                };
                if is_skipped {
                    open_stream().await?.finish();
                    return Ok(());
                }
                let (mut streams, mut sent_count) = (VecDeque::new(), 0);
                while let Some(messages) = encode_batch(&mut buffer, &mut sent_count).await {
                    if streams.len() < STREAM_COUNT {
                        streams.push_front(open_stream().await?);
                    }
                    streams[0].send_all(messages).await?;
                    streams.rotate_left(1);
                }
                streams.iter_mut().for_each(Stream::finish);
                Ok::<_, RequestError>(())
            };
            tokio::select! {
                biased;
                () = wait_until_supplied(&job, receiver) => {}
                // After a failure, `receiver` downloads the rest.
                _ = timeout_at(job.release_deadline, forward) => {}
            }
        });
    }

    /// Inserts the segments on `request` into the job's imports, as long as those expect any.
    pub(super) async fn receive_forwarded_imports(
        job: &Job,
        request: &mut Request,
    ) -> Result<(), RequestError> {
        let found = timeout(MESSAGE_TIMEOUT, Self::find_import_buffer(job)).await?;
        let (buffer, chain_end) = found.ok_or(Reason::NotFound)?;
        let receive_batches = async {
            let mut batch_count = 0;
            while batch_count < job.package.import_count()
                && let Some(ids) = request.receiver.receive_optional(MAX_COPY_REQUEST_LEN).await?
            {
                let ids: Vec<SegmentId> = codec::decode(&ids)?;
                let max_len = ids.len() * SEGMENT_LEN;
                let reply =
                    (request.receive_bytes(max_len).await?, request.receive_bytes(max_len).await?);
                let segments = verify_segments(ids, reply).await?;
                buffer.send_modify(|buffer| segments.iter().for_each(|it| buffer.insert(it)));
                batch_count += 1;
            }
            Ok::<_, RequestError>(batch_count)
        };
        let result = chain_end.run_until_cancelled(receive_batches).await;
        // A stream without a batch says that none will come.
        if !matches!(result, Some(Ok(1..))) {
            chain_end.cancel();
        }
        result.transpose()?;
        request.receiver.stop(CANCELLED);
        request.sender.finish();
        Ok(())
    }
}

/// Returns the messages for the next segments of `buffer` after the first `sent_count`, or `None`
/// once it has no more to come.
async fn encode_batch(
    buffer: &mut watch::Receiver<ImportBuffer>,
    sent_count: &mut usize,
) -> Option<[Bytes; 3]> {
    let is_ready = |buffer: &ImportBuffer| {
        buffer.inserted_ids().len() > *sent_count || buffer.missing_count() == 0
    };
    let buffer = buffer.wait_for(is_ready).await.ok()?;
    let ids = buffer.inserted_ids()[*sent_count..].chunks(MAX_COPIED_IMPORTS).next()?;
    *sent_count += ids.len();
    let [segments, proofs] = buffer.encode_reply(ids)?;
    Some([codec::encode(&ids), segments.into(), proofs.into()])
}
