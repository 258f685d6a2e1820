//! What the sequencer and the follower keep on disk.

use std::{fs, io};

use anyhow::{Context, Result, ensure};
use coreguard_client::{Client, files};
use coreguard_protocol::{
    CoreIndex, NetworkId, Public, SEGMENT_LEN, SegmentTreeRoot, VerifiedGuarantee,
    codec::Encode,
    hex::{Hex, to_hex},
};
use serde::{Deserialize, Serialize};
use serde_with::serde_as;

use super::{Args, state::State};

const FILE_NAME: &str = "checkpoint.json";

/// The ledger after its last certified block.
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
    /// A follower's position.
    pub cursor: Option<String>,
}

impl Checkpoint {
    /// Reads the checkpoint in `args.directory`, or starts the ledger of `issuer`.
    pub fn load(args: &Args, client: &Client, issuer: Public) -> Result<Self> {
        let (network_id, core, issuer) = (client.network().id(), args.core, *issuer.as_ref());
        let checkpoint = match fs::read(args.directory.join(FILE_NAME)) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => {
                Self { network_id, core, state: State::new(issuer), state_root: None, cursor: None }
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

    /// Moves to `state`, which the package of `guarantee` exported, and prints that block.
    pub fn append_block(&mut self, guarantee: &VerifiedGuarantee, state: State) {
        println!(
            "block {}: package {}, state {}, {} accounts",
            self.state.height,
            to_hex(&guarantee.package_hash()),
            to_hex(&guarantee.segments_root()),
            state.accounts.len(),
        );
        (self.state, self.state_root) = (state, Some(guarantee.segments_root()));
    }
}

/// Returns the segments that hold `state`. No block has exported the genesis state.
pub fn encode_segments(state: &State) -> Vec<u8> {
    let mut bytes = if state.height == 0 { Vec::new() } else { state.encode() };
    bytes.resize(bytes.len().next_multiple_of(SEGMENT_LEN), 0);
    bytes
}
