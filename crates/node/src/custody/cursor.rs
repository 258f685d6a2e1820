//! How far the store was compared with the ledger and with peers, which the next start resumes.
//!
//! The cursor is saved with a checkpoint of the store. A start that finds no cursor, or that finds
//! records of the checkpoint missing, compares everything again. An old disk has an old cursor.
//!
//! | Structure | Layout, with lengths in bytes |
//! |---|---|
//! | `custody-cursor` value | In the JAM codec: for each core, an event count, the ranges of earlier events that remain to be compared, and an optional event with its index, which identifies the branch; the end of the compared open slots; and a byte string. That string is the index's end location 8; per section: number 4, salt 8, highest anchor slot 4, entry count 4 |

use std::{ops::Range, sync::Arc};

use bytes::Bytes;
use coreguard_ledger::Event;
use coreguard_protocol::{
    Slot,
    codec::{self, Decode, Encode},
};
use coreguard_runtime::sleep_approximately;
use coreguard_store::{Error, Store};

use super::{Catalog, Custody, entries::record_loss, load_state};
use crate::{migration, request::RequestError};

/// A [`Cursor`], and the store's checkpoint.
const CURSOR_STATE: &str = "custody-cursor";

#[derive(Clone, Default, Encode, Decode)]
pub struct Cursor {
    /// It is empty until the ledger has a state.
    pub cores: Vec<CoreCursor>,
    /// Before this anchor slot, the store lacks only reports that `cores` leads to.
    pub compared_end: Slot,
}

/// The store has the guarantee of each event before `event_count`, except those at `unchecked`.
#[derive(Clone, Default, Encode, Decode)]
pub struct CoreCursor {
    pub event_count: u64,
    pub unchecked: Vec<Range<u64>>,
    /// An event and its index. Another event at that index shows that the ledger has changed its branch.
    pub last_event: Option<(u64, Event)>,
}

fn detect_loss(store: &Store, checkpoint: &[u8]) -> Result<bool, Error> {
    let has_lost = store.has_lost_records(checkpoint)?;
    if has_lost {
        tracing::warn!("retained entries are missing from the sections; fetching them from peers");
        record_loss(store);
    }
    Ok(has_lost)
}

impl Cursor {
    /// Returns the saved cursor, if the records of `store` support it. If those are not indexed yet, it
    /// also returns the checkpoint for [`Custody::verify_checkpoint`].
    pub fn recover(store: &Store) -> Result<(Self, Option<Bytes>), Error> {
        let saved = load_state::<(Self, Bytes)>(store.files(), CURSOR_STATE).or_else(|| {
            let (compared_end, checkpoint) = migration::load_compared_end(store.files())?;
            Some((Self { cores: Vec::new(), compared_end }, checkpoint))
        });
        let Some((cursor, checkpoint)) = saved else { return Ok(Default::default()) };
        match detect_loss(store, &checkpoint) {
            Err(Error::IndexIncomplete) => Ok((cursor, Some(checkpoint))),
            // Until the next save, the old checkpoint shows the loss to every start.
            has_lost => Ok((if has_lost? { Self::default() } else { cursor }, None)),
        }
    }

    /// It blocks on the disk.
    pub fn save(&self, catalog: &Catalog) -> Result<(), Error> {
        catalog.save_loss()?;
        let store = &catalog.store;
        let checkpoint = Bytes::from(store.encode_checkpoint()?);
        store.files().write_state(CURSOR_STATE, &codec::encode(&(self, &checkpoint)))?;
        store.confirm_checkpoint(&checkpoint);
        Ok(())
    }
}

impl Custody {
    /// Completes [`Cursor::recover`] after a rebuild of the index. It blocks on the disk.
    pub(super) fn verify_checkpoint(&self) -> Result<(), RequestError> {
        let checkpoint = self.catalog.unverified_checkpoint.lock().clone();
        if let Some(checkpoint) = checkpoint
            && detect_loss(&self.catalog.store, &checkpoint)?
        {
            *self.saved_cursor.lock() = Cursor::default();
        }
        *self.catalog.unverified_checkpoint.lock() = None;
        Ok(())
    }

    /// Returns, which stops the node, once the data directory is not the one that was opened. The
    /// next start examines what is there instead.
    pub(super) async fn watch_directory(self: Arc<Self>) {
        loop {
            if let Some(path) = self.catalog.store.get_displaced_path() {
                let path = path.display();
                tracing::error!(%path, "this path was deleted, replaced or mounted over while in use");
                return;
            }
            sleep_approximately(self.chain.parameters().slot_duration()).await;
        }
    }
}
