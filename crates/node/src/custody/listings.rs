//! Copies the guarantees that the peers of one comparison list. They list mostly the same ones.

use std::{
    collections::{BTreeMap, BTreeSet},
    pin::pin,
};

use coreguard_ledger::Entry;
use coreguard_protocol::{PeerDetails, messages::ListPosition};
use parking_lot::Mutex;
use tokio::time::timeout;

use super::{
    Origin, Synchronizer,
    adoption::{COPY_BATCH_SIZE, Pacing},
};
use crate::{request::RequestError, timing::COPY_HEDGE_DELAY};

/// What the listers of one comparison share, so that each guarantee is copied once.
pub(super) struct ListedCopies {
    pub pacing: Pacing,
    /// Held for one batch, unless its lister is slow.
    turn: tokio::sync::Mutex<()>,
    /// The guarantees that a lister has supplied, each with its entry if ingest has refused it as a push.
    supplied: Mutex<BTreeMap<ListPosition, Option<Entry>>>,
}

impl ListedCopies {
    pub fn new(pacing: Pacing) -> Self {
        Self { pacing, turn: tokio::sync::Mutex::default(), supplied: Mutex::default() }
    }

    /// Returns the supplied reports that are not stored, in ascending anchor slots.
    pub fn list_refused(&self) -> Vec<Entry> {
        self.supplied.lock().values().flatten().copied().collect()
    }

    /// Removes the supplied ones from `positions`, and returns whether any is left.
    fn retain_unsupplied(&self, positions: &mut BTreeSet<ListPosition>) -> bool {
        let supplied = self.supplied.lock();
        positions.retain(|position| !supplied.contains_key(position));
        !positions.is_empty()
    }
}

impl Synchronizer {
    /// Stores the absent guarantees of `listed` that may still be pushed, and adds the other absent ones
    /// to [`ListedCopies::list_refused`]. Returns false if `peer` fails to supply one.
    pub(super) async fn copy_listed(
        &self,
        peer: &PeerDetails,
        listed: Vec<ListPosition>,
        copies: &ListedCopies,
    ) -> Result<bool, RequestError> {
        let mut absent = self.select_absent(listed.into_iter().collect()).await?;
        while copies.retain_unsupplied(&mut absent) {
            let mut turn = Some(copies.turn.lock().await);
            copies.retain_unsupplied(&mut absent);
            let batch = std::iter::from_fn(|| absent.pop_first()).take(COPY_BATCH_SIZE).collect();
            // Pushes have arrived during the wait.
            let batch = Vec::from_iter(self.select_absent(batch).await?);
            self.pace_copy(copies.pacing, batch.len()).await;
            // Only the peer's time counts. After a timeout on local waits, every lister would copy this
            // batch too, and lengthen those waits.
            let mut copy =
                pin!(self.request_guarantees(vec![peer.clone()], &batch, Pacing::Immediate));
            let hedge_delay = self.load.scale_duration(COPY_HEDGE_DELAY);
            let guarantees = match timeout(hedge_delay, &mut copy).await {
                Ok(guarantees) => guarantees,
                Err(_) => {
                    drop(turn.take());
                    copy.await
                }
            };
            let stored = self.store_guarantees(Origin::Live, guarantees.clone()).await?;
            copies.supplied.lock().extend(guarantees.iter().map(|guarantee| {
                let position = ListPosition::from(guarantee);
                (position, (!stored.contains(&position)).then(|| Entry::from(guarantee)))
            }));
            if guarantees.len() < batch.len() {
                return Ok(false);
            }
        }
        Ok(true)
    }
}
