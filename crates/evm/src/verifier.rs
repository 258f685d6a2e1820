//! The functions of the contract.

use std::time::Duration;

use coreguard_ledger::{CertifiedHeader, Entry, EvmVoters, Header, Height, Position};
use coreguard_protocol::{Hash, Network, NetworkId, codec::Encode};

use crate::{
    Account, Address, Chain, Error,
    abi::{
        Argument, Word, decode_integer, encode_arguments, encode_call, encode_integer, hash_keccak,
    },
};

/// `npm run build` in `contracts` writes it.
const BYTECODE: &str = include_str!("FinalityVerifier.hex");
const KEY_LEN: usize = 96;
const TABLE_LEN: usize = 256 * KEY_LEN;
/// The trust is extended this many times in a trusting period, so the feeder may be down for the rest.
const REFRESH_COUNT: u32 = 7;

/// One deployed contract. Its methods that take an account send transactions, and return their gas.
pub struct Verifier {
    /// The node through which it is reached.
    pub chain: Chain,
    /// Its address.
    pub address: Address,
}

/// What a contract knows.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct VerifierStatus {
    /// Its network.
    pub network_id: NetworkId,
    /// The `next_voters_hash` of its head.
    pub voters_hash: Hash,
    /// Its head's position.
    pub position: Position,
    /// The time since the Unix epoch after which it accepts nothing.
    pub trusted_until: Duration,
    /// How long it trusts the voters that a head names.
    pub trusting_period: Duration,
    /// Whether it has the keys of its first voters.
    pub is_initialized: bool,
}

impl VerifierStatus {
    /// Returns whether `header` names other voters, or would extend the trust enough to be worth its gas.
    /// The contract limits the header's time to `l1_time`, which is that of its next block.
    pub fn needs_header(&self, header: &Header, l1_time: Duration) -> bool {
        let trusted_until =
            Duration::from_millis(header.time_ms).min(l1_time) + self.trusting_period;
        let extension = trusted_until.saturating_sub(self.trusted_until);
        header.get_position() > self.position
            && (header.next_voters_hash != self.voters_hash
                || extension >= self.trusting_period / REFRESH_COUNT)
    }
}

/// The result of the contract's `verifyProof`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[allow(missing_docs)]
pub struct CertifiedReport {
    pub entry: Entry,
    pub height: Height,
    pub index: u32,
    pub time_ms: u64,
}

impl Verifier {
    /// Creates a contract that trusts `header`, which names `voters`. It is usable after
    /// [`Self::initialize_voters`].
    pub async fn create_contract(
        chain: Chain,
        account: &Account,
        network: &Network,
        header: &Header,
        voters: &EvmVoters,
        trusting_period: Duration,
    ) -> Result<(Self, u64), Error> {
        let parameters = network.parameters();
        // A key that is listed later is as new to the contract as a successor's, and every quorum must
        // still include a majority of known ones.
        let max_count = parameters.quorum() - (usize::from(parameters.validator_count) / 2 + 1);
        let count = voters.key_proofs.iter().filter(|proof| proof.is_none()).count();
        if count > max_count {
            return Err(Error::TooManyUnlistedKeys { count, max_count });
        }
        let mut input = hex::decode(BYTECODE.trim()).expect("the compiler writes hexadecimal");
        input.extend(encode_arguments(&[
            Argument::Bytes(&header.encode()),
            Argument::Word(encode_integer(parameters.validator_count.into())),
            Argument::Word(encode_integer(parameters.epoch_slots.into())),
            Argument::Word(encode_integer(trusting_period.as_secs())),
        ]));
        let receipt = chain.send_transaction(account, None, &input).await?;
        let address = receipt.contract.ok_or(Error::Reply("eth_getTransactionReceipt"))?;
        Ok((Self { chain, address }, receipt.gas_used))
    }

    /// Supplies the `voters` that the contract's first header names.
    pub async fn initialize_voters(
        &self,
        account: &Account,
        voters: &EvmVoters,
    ) -> Result<u64, Error> {
        let (table_hashes, table_gas) = self.store_keys(account, voters).await?;
        let arguments = [Argument::Word(voters.validators_hash), Argument::Words(&table_hashes)];
        let input = encode_call("initialize(bytes32,bytes32[])", &arguments);
        Ok(table_gas + self.send_transaction(account, &input).await?)
    }

    /// Extends the trust by `head`, which names the contract's voters.
    pub async fn submit_head(
        &self,
        account: &Account,
        head: &CertifiedHeader,
    ) -> Result<u64, Error> {
        let head = head.encode_for_evm().ok_or(Error::NoAggregate)?;
        let input = encode_call("submitHead(bytes)", &[Argument::Bytes(&head)]);
        self.send_transaction(account, &input).await
    }

    /// Moves the contract to the `voters` that `head` names, and who have signed it. A repetition after
    /// a failure does not pay for the stored keys again.
    pub async fn submit_voters(
        &self,
        account: &Account,
        head: &CertifiedHeader,
        voters: &EvmVoters,
    ) -> Result<u64, Error> {
        let output = self.chain.call_contract(self.address, &encode_call("getKeys()", &[])).await?;
        // The keys follow their offset and their length.
        let old_keys = output.get(64..).unwrap_or_default().as_chunks::<KEY_LEN>().0;
        let new_keys = voters.keys.as_chunks::<KEY_LEN>().0;
        let new_signers = (head.iterate_bls_signers().map(usize::from))
            .filter(|&index| old_keys.get(index) != new_keys.get(index));
        let key_proofs = new_signers.filter_map(|index| *voters.key_proofs.get(index)?);
        let key_proofs = Vec::from_iter(key_proofs.flatten());

        let head = head.encode_for_evm().ok_or(Error::NoAggregate)?;
        let (table_hashes, table_gas) = self.store_keys(account, voters).await?;
        let arguments = [
            Argument::Bytes(&head),
            Argument::Word(voters.validators_hash),
            Argument::Words(&table_hashes),
            Argument::Bytes(key_proofs.as_flattened()),
        ];
        let input = encode_call("submitVoters(bytes,bytes32,bytes32[],bytes)", &arguments);
        Ok(table_gas + self.send_transaction(account, &input).await?)
    }

    /// Stores the tables that the contract lacks, and returns the hashes of all with the gas.
    async fn store_keys(
        &self,
        account: &Account,
        voters: &EvmVoters,
    ) -> Result<(Vec<Word>, u64), Error> {
        let (mut hashes, mut gas) = (Vec::new(), 0);
        for table in voters.keys.chunks(TABLE_LEN) {
            let hash = hash_keccak(table);
            let [address] =
                self.call_view("tablesByHash(bytes32)", &[Argument::Word(hash)]).await?;
            if address == Word::default() {
                let input = encode_call("storeKeys(bytes)", &[Argument::Bytes(table)]);
                gas += self.send_transaction(account, &input).await?;
            }
            hashes.push(hash);
        }
        Ok((hashes, gas))
    }

    /// Reads the contract's state.
    pub async fn fetch_status(&self) -> Result<VerifierStatus, Error> {
        let [network_id, voters_hash, integers @ ..] =
            self.call_view::<7>("getStatus()", &[]).await?;
        let [voter_epoch, height, trusted_until, trusting_period, is_initialized] =
            integers.map(|word| decode_integer(&word));
        Ok(VerifierStatus {
            network_id,
            voters_hash,
            position: Position { voter_epoch: voter_epoch as _, height },
            trusted_until: Duration::from_secs(trusted_until),
            trusting_period: Duration::from_secs(trusting_period),
            is_initialized: is_initialized != 0,
        })
    }

    /// Returns the input of a call of `verifyProof`.
    pub fn encode_verification(proof: &[u8]) -> Vec<u8> {
        encode_call("verifyProof(bytes)", &[Argument::Bytes(proof)])
    }

    /// Lets the contract verify `proof`, without a transaction.
    pub async fn verify_proof(&self, proof: &[u8]) -> Result<CertifiedReport, Error> {
        let [core, anchor_slot, report_hash, package_hash, segments_root, height, index, time_ms] =
            self.call_contract(&Self::encode_verification(proof)).await?;
        let (core, anchor_slot) = (decode_integer(&core) as _, decode_integer(&anchor_slot) as _);
        Ok(CertifiedReport {
            entry: Entry { core, anchor_slot, report_hash, package_hash, segments_root },
            height: decode_integer(&height),
            index: decode_integer(&index) as _,
            time_ms: decode_integer(&time_ms),
        })
    }

    async fn call_view<const COUNT: usize>(
        &self,
        signature: &str,
        arguments: &[Argument<'_>],
    ) -> Result<[Word; COUNT], Error> {
        self.call_contract(&encode_call(signature, arguments)).await
    }

    /// A call to an address without code succeeds without output.
    async fn call_contract<const COUNT: usize>(
        &self,
        input: &[u8],
    ) -> Result<[Word; COUNT], Error> {
        let output = self.chain.call_contract(self.address, input).await?;
        output.as_chunks().0.try_into().map_err(|_| Error::NoVerifier(self.address))
    }

    async fn send_transaction(&self, account: &Account, input: &[u8]) -> Result<u64, Error> {
        Ok(self.chain.send_transaction(account, Some(self.address), input).await?.gas_used)
    }
}
