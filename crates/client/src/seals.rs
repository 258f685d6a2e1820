//! Reads the validators' seals, on which every final answer about history rests.

use coreguard_network::TrafficClass;
use coreguard_protocol::messages::SealScope;
use coreguard_request::seals::{SealReader, SealTally};

use crate::{Client, Error};

impl Client {
    /// Asks the current validators until `min_count` have answered and `is_sufficient` holds, or
    /// until none is left. A replaced key binds nobody, so it is not asked.
    pub(crate) async fn fetch_seals(
        &self,
        scope: SealScope,
        min_count: usize,
        is_sufficient: impl Fn(&SealTally) -> bool,
    ) -> Result<SealTally, Error> {
        let epoch = self.fetch_confirmed_epoch().await?;
        let reader = SealReader::new(&self.endpoint, TrafficClass::Reads, self.parameters(), scope);
        let mut queries = Vec::new();
        for validator in self.shuffle_validators() {
            queries.push(reader.query_index(epoch.get_validator(validator).to_peer(), &[]));
        }
        reader.run(queries, min_count, is_sufficient).await;
        Ok(reader.into_tally())
    }
}
