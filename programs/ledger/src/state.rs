//! The ledger's state and transfers. The program, the sequencer and the follower share this file.

extern crate alloc;

use alloc::{collections::BTreeMap, vec::Vec};

use jam_codec::{Decode, Encode};

/// The number of tokens, all of which the issuer has at genesis.
pub const SUPPLY: u64 = 1_000_000_000;

/// An Ed25519 public key.
pub type Address = [u8; 32];

/// What a block imports from its parent, and exports.
#[derive(Clone, Debug, PartialEq, Eq, Encode, Decode)]
pub struct State {
    pub issuer: Address,
    /// The number of blocks so far.
    pub height: u64,
    pub accounts: BTreeMap<Address, Account>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Encode, Decode)]
pub struct Account {
    pub balance: u64,
    /// The number of transfers that the account has sent.
    pub nonce: u64,
}

#[derive(Encode, Decode)]
pub struct Transfer {
    pub sender: Address,
    pub recipient: Address,
    pub amount: u64,
    pub nonce: u64,
}

/// A block's extrinsic 0 is a list of these.
#[derive(Encode, Decode)]
pub struct SignedTransfer {
    pub transfer: Transfer,
    /// The sender's signature of [`State::encode_message`].
    pub signature: [u8; 64],
}

impl State {
    /// Returns the state before the first block.
    pub fn new(issuer: Address) -> Self {
        let accounts = [(issuer, Account { balance: SUPPLY, nonce: 0 })].into();
        Self { issuer, height: 0, accounts }
    }

    pub fn get_account(&self, address: &Address) -> Account {
        self.accounts.get(address).copied().unwrap_or_default()
    }

    /// Returns the bytes to sign. `issuer` prevents a replay on another issuer's ledger.
    pub fn encode_message(&self, transfer: &Transfer) -> Vec<u8> {
        (b"example_ledger_transfer", self.issuer, transfer).encode()
    }

    /// Applies one block. It skips a transfer with a wrong nonce or an insufficient balance.
    /// The caller has checked the signatures.
    pub fn apply_block(&mut self, transfers: &[SignedTransfer]) {
        for SignedTransfer { transfer, .. } in transfers {
            let Account { balance, nonce } = self.get_account(&transfer.sender);
            if transfer.nonce == nonce && (1..=balance).contains(&transfer.amount) {
                let sender = Account { balance: balance - transfer.amount, nonce: nonce + 1 };
                self.accounts.insert(transfer.sender, sender);
                self.accounts.entry(transfer.recipient).or_default().balance += transfer.amount;
            }
        }
        self.height += 1;
    }
}
