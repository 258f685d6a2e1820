//! Reports, guarantees and listings.

use bytes::Bytes;
use coreguard_protocol::{
    Reason, codec,
    messages::{
        GuaranteeKey, GuaranteeLookup, ListRequest, ListResponse, ListSpan, MAX_GUARANTEE_KEYS,
        MAX_READ_REQUEST_LEN, MAX_SMALL_MESSAGE_LEN, MAX_SPANS_LEN,
    },
};
use tokio::time::timeout;

use super::{LOOKUPS_PER_JOB, Reads};
use crate::{
    custody::Catalog,
    request::{MESSAGE_TIMEOUT, Request, RequestError},
};

/// A job ends early once its messages are this long, so that they need no memory reservation.
const MAX_BATCH_LEN: usize = 64 << 10;

impl Reads {
    /// Serves CE 136.
    pub async fn serve_report(&self, request: &mut Request) -> Result<(), RequestError> {
        let key = GuaranteeKey::Report(request.receive_last(MAX_SMALL_MESSAGE_LEN).await?);
        let read = self.start_read(request);
        let report = read.run_job(move |catalog| {
            let guarantee = catalog.find_guarantees(key)?.pop().ok_or(Reason::NotFound)?;
            Ok(codec::encode(guarantee.report()))
        });
        let report = report.await?;
        read.reply(vec![report]).await
    }

    /// Serves CE 205. Each batch is sent before the next is read.
    pub async fn serve_guarantees(&self, request: &mut Request) -> Result<(), RequestError> {
        let keys: Vec<GuaranteeKey> = request.receive_last_sequence(MAX_READ_REQUEST_LEN).await?;
        if keys.len() > MAX_GUARANTEE_KEYS {
            return Err(Reason::Oversize.into());
        }
        let (read, mut remaining_keys) = (self.start_read(request), &keys[..]);
        while !remaining_keys.is_empty() {
            let batch: Vec<_> = remaining_keys.iter().copied().take(LOOKUPS_PER_JOB).collect();
            let is_synced = read.is_synced();
            let messages =
                read.run_job(move |catalog| look_up_keys(catalog, batch, is_synced)).await?;
            remaining_keys = &remaining_keys[messages.len()..];
            timeout(MESSAGE_TIMEOUT, read.request.sender.send_all(messages)).await??;
        }
        read.request.sender.finish();
        Ok(())
    }

    /// Serves CE 225.
    pub async fn serve_survey(&self, request: &mut Request) -> Result<(), RequestError> {
        let survey = request.receive_last(MAX_SMALL_MESSAGE_LEN).await?;
        let read = self.start_read(request);
        let page = read.run_job(move |catalog| catalog.list_holdings(survey)).await?;
        read.reply(vec![codec::encode(&page)]).await
    }

    /// Serves CE 226, from the index alone.
    pub async fn serve_span_check(&self, request: &mut Request) -> Result<(), RequestError> {
        let spans: Vec<ListSpan> = request.receive_last_sequence(MAX_SPANS_LEN).await?;
        let (read, mut matches) = (self.start_read(request), Vec::new());
        for batch in spans.chunks(LOOKUPS_PER_JOB).map(<[_]>::to_vec) {
            matches.extend(read.run_job(move |catalog| catalog.check_spans(&batch)).await?);
        }
        read.reply(vec![codec::encode(&matches)]).await
    }

    /// Serves CE 208.
    pub async fn serve_list(&self, request: &mut Request) -> Result<(), RequestError> {
        let list_request: ListRequest = request.receive_last(MAX_SMALL_MESSAGE_LEN).await?;
        let slot_count = list_request.end_slot.saturating_sub(list_request.first_slot);
        if list_request.core.is_some()
            && slot_count > ListRequest::get_max_core_slots(self.chain.parameters())
        {
            return Err(Reason::Oversize.into());
        }
        // Read first: a range that becomes synced during the listing must not be reported as synced.
        let is_synced = self.custody.progress.is_synced(
            list_request.first_slot..list_request.end_slot,
            self.chain.get_current_slot(),
        );
        let read = self.start_read(request);
        let entries = read.run_job(move |catalog| catalog.list(list_request)).await?;
        read.reply(vec![codec::encode(&ListResponse { is_synced, entries })]).await
    }
}

/// Returns the encoded [`GuaranteeLookup`] of the first one or more of `keys`.
fn look_up_keys(
    catalog: &Catalog,
    keys: Vec<GuaranteeKey>,
    is_synced: bool,
) -> Result<Vec<Bytes>, RequestError> {
    let (mut messages, mut batch_len) = (Vec::new(), 0);
    for key in keys {
        let guarantees = catalog.find_guarantees(key)?;
        let message = codec::encode(&match (guarantees.is_empty(), is_synced) {
            (false, _) => {
                GuaranteeLookup::Found(guarantees.iter().map(|g| g.guarantee().clone()).collect())
            }
            (true, true) => GuaranteeLookup::Unknown,
            (true, false) => GuaranteeLookup::NotSynced,
        });
        batch_len += message.len();
        messages.push(message);
        if batch_len >= MAX_BATCH_LEN {
            break;
        }
    }
    Ok(messages)
}
