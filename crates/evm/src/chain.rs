//! Calls and transactions through an EVM node's JSON-RPC.

use std::time::Duration;

use jsonrpsee::{core::client::ClientT, http_client::HttpClient};
use serde_json::{Value, json};
use tokio::time::{Instant, sleep};

use crate::{Account, Address, Error, account::Transaction};

const RECEIPT_POLL_INTERVAL: Duration = Duration::from_millis(500);
/// A transaction that waits for this long, which is five blocks of Ethereum, is sent again with
/// higher fees.
const INCLUSION_TIMEOUT: Duration = Duration::from_secs(60);
const MAX_ATTEMPT_COUNT: usize = 5;
/// EIP-7825.
const MAX_GAS_LIMIT: u64 = 1 << 24;

/// One EVM node.
#[derive(Clone)]
pub struct Chain(HttpClient);

/// A transaction that has succeeded.
#[derive(Clone, Copy, Debug)]
pub struct Receipt {
    /// The gas that it has cost.
    pub gas_used: u64,
    /// The contract that it has created.
    pub contract: Option<Address>,
}

fn encode_hex(bytes: &[u8]) -> String {
    format!("0x{}", hex::encode(bytes))
}

fn parse_quantity(value: &Value) -> Option<u64> {
    u64::from_str_radix(value.as_str()?.strip_prefix("0x")?, 16).ok()
}

impl Chain {
    /// It sends no request.
    pub fn new(url: &str) -> Result<Self, Error> {
        HttpClient::builder().build(url).map(Self).map_err(Error::Url)
    }

    /// Sends any request, and returns its result.
    pub async fn send_request(
        &self,
        method: &'static str,
        params: &[Value],
    ) -> Result<Value, Error> {
        self.0.request(method, params).await.map_err(|error| Error::from_request(method, error))
    }

    async fn request_quantity(&self, method: &'static str, params: &[Value]) -> Result<u64, Error> {
        parse_quantity(&self.send_request(method, params).await?).ok_or(Error::Reply(method))
    }

    /// Returns the time since the Unix epoch of the block `number`, or `None` if the node lacks it.
    pub async fn fetch_block_time(&self, number: u64) -> Result<Option<Duration>, Error> {
        const METHOD: &str = "eth_getBlockByNumber";
        let block =
            self.send_request(METHOD, &[format!("{number:#x}").into(), false.into()]).await?;
        let time = parse_quantity(&block["timestamp"]).map(Duration::from_secs);
        if time.is_none() && !block.is_null() { Err(Error::Reply(METHOD)) } else { Ok(time) }
    }

    /// Returns the output of a call on the latest block.
    pub async fn call_contract(&self, to: Address, input: &[u8]) -> Result<Vec<u8>, Error> {
        let call = json!({"to": to.to_string(), "data": encode_hex(input)});
        let output = self.send_request("eth_call", &[call, "latest".into()]).await?;
        let digits = output.as_str().and_then(|text| text.strip_prefix("0x"));
        digits.and_then(|digits| hex::decode(digits).ok()).ok_or(Error::Reply("eth_call"))
    }

    /// Returns the gas limit that a transaction needs.
    pub async fn estimate_gas(&self, to: Option<Address>, input: &[u8]) -> Result<u64, Error> {
        let call = json!({"to": to.map(|to| to.to_string()), "data": encode_hex(input)});
        self.request_quantity("eth_estimateGas", &[call]).await
    }

    /// Sends a transaction unless it would revert, and waits until a block has it.
    pub async fn send_transaction(
        &self,
        account: &Account,
        to: Option<Address>,
        input: &[u8],
    ) -> Result<Receipt, Error> {
        let gas = self.estimate_gas(to, input).await?;
        // The count of the latest block lets it replace a transaction that an earlier process has left.
        let nonce_params = [account.compute_address().to_string().into(), "latest".into()];
        let mut transaction = Transaction {
            chain_id: self.request_quantity("eth_chainId", &[]).await?,
            nonce: self.request_quantity("eth_getTransactionCount", &nonce_params).await?,
            priority_fee: 0,
            max_fee: 0,
            gas_limit: MAX_GAS_LIMIT.min(gas.saturating_add(gas / 8)),
            to,
            input,
        };
        let mut hashes = Vec::new();
        while hashes.len() < MAX_ATTEMPT_COUNT {
            self.raise_fees(&mut transaction).await?;
            let signed = encode_hex(&account.sign_transaction(&transaction));
            hashes.push(self.send_request("eth_sendRawTransaction", &[signed.into()]).await?);
            if let Some(receipt) = self.wait_for_receipt(&hashes).await? {
                return Ok(receipt);
            }
        }
        Err(Error::TransactionTimeout(hashes[MAX_ATTEMPT_COUNT - 1].to_string()))
    }

    /// Sets the node's present fees, but at least an eighth more than before, as a replacement needs.
    async fn raise_fees(&self, transaction: &mut Transaction<'_>) -> Result<(), Error> {
        let raise_fee = |fee: u64| fee.saturating_add(fee / 8 + 1);
        let priority_fee = self.request_quantity("eth_maxPriorityFeePerGas", &[]).await?;
        let gas_price = self.request_quantity("eth_gasPrice", &[]).await?;
        transaction.priority_fee = priority_fee.max(raise_fee(transaction.priority_fee));
        let max_fee = gas_price.saturating_mul(2).saturating_add(transaction.priority_fee);
        transaction.max_fee = max_fee.max(raise_fee(transaction.max_fee));
        Ok(())
    }

    /// Returns the receipt of any of the transactions with `hashes`, or `None` after the timeout.
    async fn wait_for_receipt(&self, hashes: &[Value]) -> Result<Option<Receipt>, Error> {
        const METHOD: &str = "eth_getTransactionReceipt";
        let deadline = Instant::now() + INCLUSION_TIMEOUT;
        while Instant::now() < deadline {
            for hash in hashes {
                let receipt = self.send_request(METHOD, std::slice::from_ref(hash)).await?;
                if receipt.is_null() {
                    continue;
                }
                if parse_quantity(&receipt["status"]) != Some(1) {
                    return Err(Error::TransactionReverted(hash.to_string()));
                }
                return Ok(Some(Receipt {
                    gas_used: parse_quantity(&receipt["gasUsed"]).ok_or(Error::Reply(METHOD))?,
                    contract: receipt["contractAddress"]
                        .as_str()
                        .and_then(|text| text.parse().ok()),
                }));
            }
            sleep(RECEIPT_POLL_INTERVAL).await;
        }
        Ok(None)
    }
}
