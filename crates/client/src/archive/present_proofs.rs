//! Proves an archived event against the present head. A contract has only the present voters' keys, so
//! it cannot verify the head that was archived with the event.

use coreguard_ledger::{Certification, Entry, EventKind, FinalityProof};
use coreguard_protocol::messages::GuaranteeKey;
use futures::future::join_all;

use super::ArchiveError;
use crate::{Client, Error, ledger::ProvenEvents};

impl Client {
    /// Returns a proof of the certification of `entry` whose head the validators have now.
    pub(crate) async fn prove_archived_entry(&self, entry: Entry) -> Result<FinalityProof, Error> {
        let (archive, core) = (self.get_archive()?, entry.core);
        let key = GuaranteeKey::Report(entry.report_hash.into());
        let index = archive.load_locations(key).await?[0].1;
        let (_, target) = archive.load_event(self.parameters(), (core, index)).await?;
        let ProvenEvents { page, head, keys, proofs } = self.fetch_end_proof(core).await?;

        let indices = page.range.iterate_link_indices(index).filter(|&link| link > index);
        let load =
            |link| async move { (link, archive.load_event(self.parameters(), (core, link)).await) };
        let mut links = Vec::new();
        for (link, loaded) in join_all(Vec::from_iter(indices.map(load))).await {
            let (loaded, trusted) =
                (loaded.map(|(_, range)| range), links.last().unwrap_or(&page.range));
            links.push(self.verify_link((core, link), loaded, trusted).await?);
        }
        let event = proofs[0].prove_linked_event(&target, &links).filter(|event| {
            let verified = event.verify(&head.header, self.parameters().core_count());
            verified
                .is_ok_and(|(_, event)| event.entry == entry && event.kind == EventKind::Certified)
        });
        let event =
            event.ok_or_else(|| ArchiveError::Damaged(archive.get_event_path((core, index))))?;
        Ok(FinalityProof {
            keys: keys.iterate_announcements().cloned().collect(),
            records: self.schedule.get_excerpt(&[head.header.voter_epoch]),
            certification: Certification { head, event },
        })
    }
}
