//! Calls and transactions through an EVM node's JSON-RPC.

use std::{sync::Arc, time::Duration};

use jsonrpsee::core::ClientError;
use serde_json::{Value, json};
use tokio::time::{Instant, sleep};

use crate::{Account, Address, Error, account::Transaction, hash_keccak, transport::Transport};

const RECEIPT_POLL_INTERVAL: Duration = Duration::from_millis(500);
/// A transaction that waits for this long, which is five blocks of Ethereum, is sent again with
/// higher fees.
const INCLUSION_TIMEOUT: Duration = Duration::from_secs(60);
const MAX_ATTEMPT_COUNT: usize = 5;
/// The highest priority fee and maximum fee, in multiples of the node's gas price. They outbid every
/// transaction that is below the base fee, and bound the cost of replacements during a halt of the L1.
const MAX_FEE_FACTORS: [u64; 2] = [2, 10];
/// EIP-7825.
const MAX_GAS_LIMIT: u64 = 1 << 24;

/// One EVM node.
#[derive(Clone)]
pub struct Chain(Arc<Transport>);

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

/// Returns whether the node has answered a request with `error`, so that it has not executed it.
fn is_refusal(error: &Error) -> bool {
    matches!(error, Error::Rpc { source: ClientError::Call(_), .. })
}

impl Chain {
    /// It sends no request.
    pub fn new(url: &str) -> Result<Self, Error> {
        Transport::new(url).map(Arc::new).map(Self).map_err(Error::Url)
    }

    /// Sends any request, and returns its result.
    pub async fn send_request(
        &self,
        method: &'static str,
        params: &[Value],
    ) -> Result<Value, Error> {
        self.0
            .send_request(method, params)
            .await
            .map_err(|error| Error::from_request(method, error))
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

    /// Returns the time since the Unix epoch that the next block would have. A chain without a pending
    /// block, such as a rollup, may have been idle since its latest one, so then `system_time` counts.
    pub async fn fetch_present_time(&self, system_time: Duration) -> Result<Duration, Error> {
        const METHOD: &str = "eth_getBlockByNumber";
        // This is first, so that a new block cannot make the pending one look like the latest.
        let latest = self.send_request(METHOD, &["latest".into(), false.into()]).await?;
        let pending = match self.send_request(METHOD, &["pending".into(), false.into()]).await {
            Err(error) if is_refusal(&error) => Value::Null,
            result => result?,
        };
        let get_time = |block: &Value| {
            parse_quantity(&block["timestamp"]).map(Duration::from_secs).ok_or(Error::Reply(METHOD))
        };
        match pending.is_null() || pending["number"] == latest["number"] {
            true => Ok(get_time(&latest)?.max(system_time)),
            false => get_time(&pending),
        }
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
        let mut transaction = Transaction {
            chain_id: self.request_quantity("eth_chainId", &[]).await?,
            // This count lets it replace a transaction that an earlier call or process has left.
            nonce: self.fetch_transaction_count(account, "latest").await?,
            priority_fee: 0,
            max_fee: 0,
            gas_limit: MAX_GAS_LIMIT.min(gas.saturating_add(gas / 8)),
            to,
            input,
        };
        let mut hashes = Vec::new();
        for _ in 0..MAX_ATTEMPT_COUNT {
            let result = self.broadcast_transaction(account, &mut transaction, &mut hashes).await;
            // Once a transaction may be pending, no single error ends the wait for it.
            let is_refused = match result {
                Err(error) if hashes.is_empty() => return Err(error),
                result => result.is_err_and(|error| is_refusal(&error)),
            };
            if let Some(receipt) = self.wait_for_receipt(&hashes).await? {
                return Ok(receipt);
            }
            tracing::warn!(
                ?hashes,
                "no block has included a transaction within {INCLUSION_TIMEOUT:?}"
            );
            if is_refused {
                break;
            }
        }
        Err(Error::TransactionTimeout(hashes.join(" or ")))
    }

    async fn fetch_transaction_count(&self, account: &Account, block: &str) -> Result<u64, Error> {
        let params = [account.compute_address().to_string().into(), block.into()];
        self.request_quantity("eth_getTransactionCount", &params).await
    }

    /// Sends `transaction` with the node's present fees, but at least an eighth more than before, as a
    /// replacement needs. It doubles them while the node prefers a pending transaction, whose fees no
    /// standard method returns. `hashes` gets the transaction's hash unless the node has refused it.
    async fn broadcast_transaction(
        &self,
        account: &Account,
        transaction: &mut Transaction<'_>,
        hashes: &mut Vec<String>,
    ) -> Result<(), Error> {
        let raise_fee = |fee: u64| fee.saturating_add(fee / 8 + 1);
        let priority_fee = self.request_quantity("eth_maxPriorityFeePerGas", &[]).await?;
        let gas_price = self.request_quantity("eth_gasPrice", &[]).await?.max(priority_fee);
        let limit_fees = |fees: [u64; 2]| {
            [0, 1].map(|index| fees[index].min(gas_price.saturating_mul(MAX_FEE_FACTORS[index])))
        };
        let priority_fee = priority_fee.max(raise_fee(transaction.priority_fee));
        let max_fee = gas_price.saturating_mul(2).saturating_add(priority_fee);
        let mut fees = limit_fees([priority_fee, max_fee.max(raise_fee(transaction.max_fee))]);
        loop {
            [transaction.priority_fee, transaction.max_fee] = fees;
            let signed = account.sign_transaction(transaction);
            let params = [encode_hex(&signed).into()];
            let error = match self.send_request("eth_sendRawTransaction", &params).await {
                Err(error) if is_refusal(&error) => error,
                result => {
                    hashes.push(encode_hex(&hash_keccak(&signed)));
                    return result.map(drop);
                }
            };
            let doubled = limit_fees(fees.map(|fee| fee.saturating_mul(2)));
            if doubled == fees || !self.is_outbid(account, transaction.nonce, &error).await? {
                return Err(error);
            }
            fees = doubled;
        }
    }

    /// Returns whether a pending transaction with `nonce` can explain the refusal `error`. Its text
    /// differs between nodes, and the providers that count no pending transactions use that of Geth.
    async fn is_outbid(&self, account: &Account, nonce: u64, error: &Error) -> Result<bool, Error> {
        Ok(matches!(error, Error::Rpc { source, .. } if source.to_string().contains("underpriced"))
            || self.fetch_transaction_count(account, "pending").await? > nonce
                && self.fetch_transaction_count(account, "latest").await? == nonce)
    }

    /// Returns the receipt of any of the transactions with `hashes`, or `None` after the timeout. A
    /// failed poll is an error only if all have failed.
    async fn wait_for_receipt(&self, hashes: &[String]) -> Result<Option<Receipt>, Error> {
        const METHOD: &str = "eth_getTransactionReceipt";
        let deadline = Instant::now() + INCLUSION_TIMEOUT;
        let (mut has_answered, mut last_error) = (false, None);
        for hash in hashes.iter().cycle().take_while(|_| Instant::now() < deadline) {
            match self.send_request(METHOD, &[hash.as_str().into()]).await {
                Err(error) => last_error = Some(error),
                Ok(Value::Null) => has_answered = true,
                Ok(receipt) if parse_quantity(&receipt["status"]) != Some(1) => {
                    return Err(Error::TransactionReverted(hash.clone()));
                }
                Ok(receipt) => {
                    let contract = receipt["contractAddress"].as_str();
                    return Ok(Some(Receipt {
                        gas_used: parse_quantity(&receipt["gasUsed"])
                            .ok_or(Error::Reply(METHOD))?,
                        contract: contract.and_then(|text| text.parse().ok()),
                    }));
                }
            }
            sleep(RECEIPT_POLL_INTERVAL).await;
        }
        match last_error.filter(|_| !has_answered) {
            Some(error) => {
                Err(Error::TransactionUnknown { hashes: hashes.join(" or "), source: error.into() })
            }
            None => Ok(None),
        }
    }
}
