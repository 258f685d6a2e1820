//! Collects a fresh availability certificate from the assurers (CE 206 and 226).

use std::{collections::BTreeMap, time::Duration};

use coreguard_network::TrafficClass;
use coreguard_protocol::{
    Assurance, Certificate, Endorsement, EpochIndex, ValIndex, VerifiedGuarantee, codec,
    messages::{MAX_SMALL_MESSAGE_LEN, kind},
};
use coreguard_runtime::{Pool, run_blocking};

use crate::{
    Error, FetchOptions, Recovery, Source, gather::Failure, peers::Holder, recovery::Fetch,
};

impl Recovery {
    /// Returns a verified certificate from the validators that now hold the shards of `guarantee`.
    pub async fn collect_certificate(
        &self,
        guarantee: &VerifiedGuarantee,
        timeout: Duration,
    ) -> Result<Certificate, Error> {
        self.check_retention(guarantee)?;
        // A certificate for the previous epoch admits both the outgoing and the incoming keys.
        let previous_epoch = self.get_latest_epoch()?.index().saturating_sub(1);
        let epoch = previous_epoch.max(self.get_guarantee_epoch(guarantee));
        let (quorum, threshold) =
            (self.parameters().quorum(), self.parameters().endorsement_threshold());
        let mut assurances = BTreeMap::new();
        self.add_assurances(&mut assurances, guarantee, epoch, None, timeout / 2).await?;
        // Holders that obtained their shard by repair sign only after enough witnesses have.
        if (threshold..quorum).contains(&assurances.len()) {
            let endorsement = Endorsement {
                epoch,
                assurances: assurances.values().copied().take(threshold).collect(),
            };
            self.add_assurances(&mut assurances, guarantee, epoch, Some(endorsement), timeout / 2)
                .await?;
        }
        if assurances.len() < quorum {
            return Err(Error::NoQuorum { actual: assurances.len(), quorum });
        }
        Ok(Certificate { epoch, assurances: assurances.into_values().collect() })
    }

    /// Asks the holders of the indices that `assurances` lacks, until it has a quorum.
    async fn add_assurances(
        &self,
        assurances: &mut BTreeMap<ValIndex, Assurance>,
        guarantee: &VerifiedGuarantee,
        epoch: EpochIndex,
        endorsement: Option<Endorsement>,
        timeout: Duration,
    ) -> Result<(), Error> {
        let class = TrafficClass::Reads;
        let fetch = Fetch::start(FetchOptions { source: Source::Shards, class, timeout });
        let report_hash = codec::encode(&guarantee.report_hash());
        let (stream_kind, messages) = &match endorsement {
            Some(endorsement) => {
                (kind::GET_ENDORSED_ASSURANCE, vec![report_hash, codec::encode(&endorsement)])
            }
            None => (kind::GET_ASSURANCE, vec![report_hash]),
        };
        let request_assurance = |holder: Holder| async move {
            let mut stream =
                self.inner.endpoint.open(&holder.to_peer(), *stream_kind, class).await?;
            stream.send_all(messages.clone()).await?;
            stream.finish();
            let assurance: Assurance =
                codec::decode(&stream.receive(MAX_SMALL_MESSAGE_LEN).await?)?;
            stream.receive_end().await?;
            let (chain, guarantee) = (self.inner.chain.clone(), guarantee.clone());
            let verify = move || Assurance::verify_all(&*chain, &guarantee, epoch, &[assurance])[0];
            let is_valid =
                assurance.validator == holder.validator && run_blocking(Pool::Short, verify).await;
            is_valid.then_some(assurance).ok_or(Failure::Invalid)
        };
        let mut holders = self.rank_assurers(epoch)?;
        holders.retain(|holder| !assurances.contains_key(&holder.validator));
        let missing_count = self.parameters().quorum() - assurances.len();
        let candidates = self.plan_assurer_requests(holders, missing_count, size_of::<Assurance>());
        assurances.extend(self.collect(candidates, fetch.deadline, request_assurance).await);
        Ok(())
    }
}
