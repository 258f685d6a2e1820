//! What the sequencer and the follower keep on disk.

use std::{fs, io};

use anyhow::{Context, Result, ensure};
use coreguard_client::{Client, Cursor, LedgerCursor, PackageFilter, files};
use coreguard_coding::hash_many;
use coreguard_protocol::{
    CoreIndex, Hash, NetworkId, Public, SEGMENT_LEN, SegmentTreeRoot, Slot, WorkPackageHash,
    codec::Encode,
    hex::{Hex, to_hex},
};
use serde::{Deserialize, Serialize};
use serde_with::serde_as;

use super::{Args, state::State};

const FILE_NAME: &str = "checkpoint.json";

/// An audited block.
#[serde_as]
#[derive(Serialize, Deserialize)]
pub struct Block {
    /// The hash of the segments that it imports.
    #[serde_as(as = "Hex")]
    pub parent_hash: Hash,
    #[serde_as(as = "Hex")]
    pub state: State,
    #[serde_as(as = "Hex")]
    pub state_root: SegmentTreeRoot,
    #[serde_as(as = "Hex")]
    pub package_hash: WorkPackageHash,
}

/// The rollup after its last final block.
#[serde_as]
#[derive(Serialize, Deserialize)]
pub struct Checkpoint {
    #[serde_as(as = "Hex")]
    network_id: NetworkId,
    core: CoreIndex,
    #[serde_as(as = "Hex")]
    pub state: State,
    /// The segments root of `state`, or `None` at genesis.
    #[serde_as(as = "Option<Hex>")]
    pub state_root: Option<SegmentTreeRoot>,
    /// The position in the final order.
    pub cursor: Option<String>,
    /// The blocks of later heights before that position, in the final order.
    #[serde(default)]
    pub pending: Vec<Block>,
}

impl Checkpoint {
    /// Reads the checkpoint in `args.directory`, or starts the ledger of `issuer`.
    pub fn load(args: &Args, client: &Client, issuer: Public) -> Result<Self> {
        let (network_id, core, issuer) = (client.network().id(), args.core, *issuer.as_ref());
        let checkpoint = match fs::read(args.directory.join(FILE_NAME)) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => {
                let (state, pending) = (State::new(issuer), Vec::new());
                Self { network_id, core, state, state_root: None, cursor: None, pending }
            }
            result => serde_json::from_slice(&result?).context("checkpoint.json is invalid")?,
        };
        ensure!(
            (checkpoint.network_id, checkpoint.core, checkpoint.state.issuer)
                == (network_id, core, issuer),
            "--dir belongs to another network, core or sequencer"
        );
        Ok(checkpoint)
    }

    pub fn save(&self, args: &Args) -> Result<()> {
        let path = args.directory.join(FILE_NAME);
        Ok(files::replace_file(&path, &serde_json::to_vec_pretty(self)?)?)
    }

    pub fn get_cursor(&self, args: &Args, client: &Client) -> Result<LedgerCursor> {
        let filter =
            PackageFilter { cores: [self.core].into(), builder: Some(self.state.issuer.into()) };
        // From the oldest retained slot, a losing child of the genesis state could be the first.
        let create_cursor = |slot: Slot| {
            LedgerCursor::new(client.network(), filter, slot.max(args.first_slot.get()))
        };
        let Some(text) = &self.cursor else { return Ok(create_cursor(0)) };
        Ok(match text.parse::<Cursor>() {
            // Release 0.3.0 followed the order of anchor slots.
            Ok(cursor) => create_cursor(cursor.get_first_open_slot()),
            Err(_) => text.parse()?,
        })
    }

    /// Returns the index in `pending` of the first child of `state`.
    pub fn find_first_child(&self) -> Option<usize> {
        let hash = hash_many(&[&encode_segments(&self.state)])[0];
        self.pending.iter().position(|block| block.parent_hash == hash)
    }

    /// Moves to the first pending child of `state` and prints it. Returns whether there was one.
    pub fn apply_first_child(&mut self) -> bool {
        let Some(index) = self.find_first_child() else { return false };
        let height = self.state.height;
        let Block { state, state_root, package_hash, .. } = self.pending.remove(index);
        println!(
            "block {height}: package {}, state {}, {} accounts",
            to_hex(&package_hash),
            to_hex(&state_root),
            state.accounts.len(),
        );
        self.pending.retain(|block| block.state.height > state.height);
        (self.state, self.state_root) = (state, Some(state_root));
        true
    }
}

/// Returns the segments that hold `state`. No block has exported the genesis state.
pub fn encode_segments(state: &State) -> Vec<u8> {
    let mut bytes = if state.height == 0 { Vec::new() } else { state.encode() };
    bytes.resize(bytes.len().next_multiple_of(SEGMENT_LEN), 0);
    bytes
}
