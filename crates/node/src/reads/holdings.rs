//! Confirms many held shards in one small exchange.

use coreguard_protocol::Reason;
use coreguard_request::methods::ConfirmHoldings;

use super::Reads;
use crate::request::{Call, RequestError};

impl Reads {
    /// Serves CE 251.
    pub async fn serve_holdings_check(
        &self,
        mut call: Call<'_, ConfirmHoldings>,
    ) -> Result<(), RequestError> {
        let holdings = call.receive().await?;
        if !holdings.is_within_limit(self.chain.parameters()) {
            return Err(Reason::Oversize.into());
        }
        let (read, ledger) = (self.start_read(call), self.ledger.clone());
        let is_match = read.run_job(move |catalog| {
            let mut confirmer = ledger.create_confirmer();
            catalog
                .check_holdings(&holdings, |core, position| confirmer.confirm_shard(core, position))
        });
        let is_match = is_match.await?;
        read.reply(&is_match).await
    }
}
