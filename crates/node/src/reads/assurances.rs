//! Assurances of shards that were stored earlier.

use coreguard_protocol::{
    Endorsement, Reason, codec,
    messages::{MAX_SMALL_MESSAGE_LEN, MAX_STATUS_LEN, kind},
};

use super::Reads;
use crate::request::{Request, RequestError};

impl Reads {
    /// Serves CE 206 and 226, after checking that the shard is still intact.
    pub async fn serve_assurance(&self, request: &mut Request) -> Result<(), RequestError> {
        let report_hash = request.receive(MAX_SMALL_MESSAGE_LEN).await?;
        let endorsement: Option<Endorsement> = match request.kind {
            kind::GET_ENDORSED_ASSURANCE => Some(request.receive(MAX_STATUS_LEN).await?),
            _ => None,
        };
        request.receive_end().await?;
        let (read, chain) = (self.start_read(request), self.chain.clone());
        let shard = read.run_job(move |catalog| {
            let record = catalog.find_record(report_hash)?.ok_or(Reason::NotFound)?;
            catalog.check_assurable(&record, |guarantee| {
                endorsement.is_some_and(|endorsement| endorsement.is_valid(&*chain, guarantee))
            })
        });
        let assurance = self.signer.sign_assurance(&shard.await?)?;
        read.reply(vec![codec::encode(&assurance)]).await
    }
}
