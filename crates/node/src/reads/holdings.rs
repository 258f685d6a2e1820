//! Confirms many held shards in one small exchange.

use coreguard_protocol::Reason;
use coreguard_request::methods::ConfirmHoldings;

use super::Reads;
use crate::request::{Call, RequestError};

impl Reads {
    /// Serves CE 251, from the index alone.
    pub async fn serve_holdings_check(
        &self,
        mut call: Call<'_, ConfirmHoldings>,
    ) -> Result<(), RequestError> {
        let holdings = call.receive().await?;
        if !holdings.is_within_limit(self.chain.parameters()) {
            return Err(Reason::Oversize.into());
        }
        if !self.custody.seals.may_assure_range(holdings.first, holdings.last) {
            return call.reply(&false).await;
        }
        let read = self.start_read(call);
        let is_match = read.run_job(move |catalog| catalog.check_holdings(&holdings)).await?;
        read.reply(&is_match).await
    }
}
