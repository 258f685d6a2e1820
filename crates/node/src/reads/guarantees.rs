//! Reports, guarantees and listings.

use coreguard_network::TrafficClass;
use coreguard_protocol::{
    Reason, codec,
    messages::{
        GuaranteeKey, GuaranteeLookup, ListRequest, ListResponse, MAX_GUARANTEE_KEYS,
        MAX_GUARANTEES_PER_KEY, MAX_READ_REQUEST_LEN, MAX_SMALL_MESSAGE_LEN,
    },
};

use super::Reads;
use crate::{
    context::Context,
    request::{Request, RequestError},
};

impl Reads {
    /// Serves CE 136.
    pub async fn serve_report(&self, request: &mut Request) -> Result<(), RequestError> {
        let key = GuaranteeKey::Report(request.receive_last(MAX_SMALL_MESSAGE_LEN).await?);
        match self.read(move |context| look_up(context, key)).await? {
            GuaranteeLookup::Found(guarantees) => request.reply(&guarantees[0].report).await,
            GuaranteeLookup::Unknown => Err(Reason::NotFound.into()),
            GuaranteeLookup::NotSynced => Err(Reason::NotSynced.into()),
        }
    }

    /// Serves CE 205.
    pub async fn serve_guarantees(&self, request: &mut Request) -> Result<(), RequestError> {
        let keys: Vec<GuaranteeKey> = request.receive_last_sequence(MAX_READ_REQUEST_LEN).await?;
        if keys.len() > MAX_GUARANTEE_KEYS {
            return Err(Reason::Oversize.into());
        }
        let messages: Vec<_> = self
            .read(|context| {
                keys.into_iter().map(|key| Ok(codec::encode(&look_up(context, key)?))).collect()
            })
            .await?;
        request.reply_all(messages).await
    }

    /// Serves CE 208.
    pub async fn serve_list(&self, request: &mut Request) -> Result<(), RequestError> {
        let list_request: ListRequest = request.receive_last(MAX_SMALL_MESSAGE_LEN).await?;
        // Read first: a range that becomes synced during the listing must not be reported as synced.
        let is_synced = self.context.sync.is_synced(
            list_request.first_slot..list_request.end_slot,
            self.context.get_current_slot(),
        );
        let entries = self.read(move |context| context.catalog.list(list_request)).await?;
        request.sender.set_class(TrafficClass::Reads);
        let entries = entries.into_iter().map(|(position, _)| position).collect();
        request.reply(&ListResponse { is_synced, entries }).await
    }
}

fn look_up(context: &Context, key: GuaranteeKey) -> Result<GuaranteeLookup, RequestError> {
    let guarantees = context.catalog.find_guarantees(key)?;
    Ok(if !guarantees.is_empty() {
        let newest = guarantees.iter().take(MAX_GUARANTEES_PER_KEY);
        GuaranteeLookup::Found(newest.map(|guarantee| guarantee.guarantee().clone()).collect())
    } else if context.sync.get_first_synced_anchor(context.get_current_slot()) == 0 {
        GuaranteeLookup::Unknown
    } else {
        GuaranteeLookup::NotSynced
    })
}
