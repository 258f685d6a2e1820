//! Verifies the parts of records that only proofs and links need: the head's signatures, its keys, and
//! the copy of the previous event.

use std::sync::Arc;

use coreguard_ledger::{CertifiedHeader, CoreEvents, EventRange, KeyAnnouncement, VoterKeys};
use coreguard_protocol::{CoreIndex, EpochIndex, Hash};
use coreguard_runtime::{Pool, run_blocking};
use futures::future::join_all;

use super::{
    ArchiveError, ignore_fault,
    objects::{EventRecord, compute_hash},
};
use crate::{Client, Error};

/// Keeps the last keys and head, which consecutive records usually share.
#[derive(Default)]
pub(super) struct ProofVerifier {
    keys: Option<(Hash, Arc<VoterKeys>)>,
    head: Option<(Hash, CertifiedHeader)>,
}

impl ProofVerifier {
    /// Returns the indices of the events of `page` whose records give no proof, and logs their paths.
    pub async fn list_damaged_records(
        &mut self,
        client: &Client,
        core: CoreIndex,
        page: &CoreEvents,
    ) -> Result<Vec<u64>, Error> {
        let (archive, indices) = (client.get_archive()?, page.range.get_indices());
        let loads =
            indices.clone().map(|index| archive.load_event(client.parameters(), (core, index)));
        let mut damaged = Vec::new();
        for (index, loaded) in indices.zip(join_all(Vec::from_iter(loads)).await) {
            let is_intact = match ignore_fault(loaded)? {
                Some((record, range)) => {
                    is_previous_intact(&record, &range)
                        && self.is_head_intact(client, record, page.header.voter_epoch).await?
                }
                None => false,
            };
            if !is_intact {
                let path = archive.get_event_path((core, index));
                tracing::error!("{}", ArchiveError::Damaged(path));
                damaged.push(index);
            }
        }
        Ok(damaged)
    }

    async fn is_head_intact(
        &mut self,
        client: &Client,
        EventRecord { head, keys_hash, .. }: EventRecord,
        max_epoch: EpochIndex,
    ) -> Result<bool, Error> {
        let signed = (keys_hash, head);
        if self.head.as_ref() == Some(&signed) {
            return Ok(true);
        }
        let epoch = signed.1.header.voter_epoch;
        if epoch > max_epoch {
            return Ok(false);
        }
        let (roster, network_id) =
            (client.fetch_epoch(epoch).await?.roster().clone(), client.network().id());
        let keys = match self.keys.clone() {
            Some((hash, keys)) if hash == keys_hash && *keys.voters().roster() == roster => keys,
            last => {
                let Some(announcements) = load_or_restore_keys(client, &keys_hash).await? else {
                    return Ok(false);
                };
                let known = last.map(|(_, keys)| keys).or_else(|| client.ledger.get_voter_keys());
                let verify = move || {
                    VoterKeys::new(roster, known.as_deref())
                        .replace_keys(&network_id, &announcements)
                };
                let Ok(keys) = run_blocking(Pool::Short, verify).await else { return Ok(false) };
                self.keys.insert((keys_hash, keys.into())).1.clone()
            }
        };
        let verify = move || signed.1.verify(&network_id, keys.voters()).is_ok().then_some(signed);
        self.head = run_blocking(Pool::Short, verify).await;
        Ok(self.head.is_some())
    }
}

/// `range` has the event of `record`.
fn is_previous_intact(record: &EventRecord, range: &EventRange) -> bool {
    let is_valid = |copy: &EventRange| copy.events.len() == 1 && copy.verify_before(range).is_ok();
    record.previous.as_ref().is_none_or(is_valid)
}

/// Returns the archived keys with `hash`. If those are the present voters' keys, it replaces a missing
/// or damaged object.
async fn load_or_restore_keys(
    client: &Client,
    hash: &Hash,
) -> Result<Option<Vec<KeyAnnouncement>>, Error> {
    let archive = client.get_archive()?;
    let error = match archive.load_voter_keys(hash).await.map_err(Error::from) {
        Err(error) if error.is_archive_fault() => error,
        result => return result.map(Some),
    };
    let present = client.ledger.get_voter_keys();
    let present = present.map(|keys| Vec::from_iter(keys.iterate_announcements().cloned()));
    let Some(keys) = present.filter(|keys| compute_hash(keys) == *hash) else {
        tracing::error!("{error}");
        return Ok(None);
    };
    archive.save_voter_keys(keys.clone(), None).await?;
    Ok(Some(keys))
}
