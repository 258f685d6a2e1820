//! Transactions on a mock node with Geth's rule for replacements. These tests need no anvil.

use std::{
    io::{BufRead, BufReader, Read, Write},
    net::{TcpListener, TcpStream},
    sync::{Arc, Mutex},
    thread,
};

use alloy_rlp::{Decodable, Header};
use coreguard_evm::{Chain, Error, Receipt, hash_keccak};
use serde_json::{Value, json};

use crate::anvil::ACCOUNT_KEY;

const SUGGESTED_PRIORITY_FEE: u64 = 1_000;
const GAS_PRICE: u64 = 50_000_000_000;

/// It includes each transaction that it accepts.
#[derive(Default)]
struct MockNode {
    /// The priority fee and the maximum fee of the transaction with nonce 0.
    fees: [u64; 2],
    refusal_text: &'static str,
    /// Whether the count of transactions includes the pending one.
    counts_pending: bool,
    /// The next requests of these methods are executed, but get no reply.
    lost_replies: Vec<&'static str>,
    hashes: Vec<String>,
}

impl MockNode {
    fn execute_call(&mut self, method: &str, params: &Value) -> Result<Value, &'static str> {
        let quantity = match method {
            "eth_gasPrice" => GAS_PRICE,
            "eth_maxPriorityFeePerGas" => SUGGESTED_PRIORITY_FEE,
            "eth_getTransactionCount" => (params[1] == "pending" && self.counts_pending).into(),
            "eth_sendRawTransaction" => return self.add_transaction(params[0].as_str().unwrap()),
            "eth_getTransactionReceipt" => {
                assert_eq!(params[0], self.hashes[0]);
                return Ok(json!({"status": "0x1", "gasUsed": "0x7"}));
            }
            _ => 1,
        };
        Ok(format!("{quantity:#x}").into())
    }

    fn add_transaction(&mut self, text: &str) -> Result<Value, &'static str> {
        let bytes = hex::decode(&text[2..]).unwrap();
        let mut fields = Header::decode_bytes(&mut &bytes[1..], true).unwrap();
        let [_, _, fees @ ..] = [(); 4].map(|()| u64::decode(&mut fields).unwrap());
        assert!(fees[0] <= fees[1]);
        if (0..2).any(|index| fees[index] * 10 < self.fees[index] * 11) {
            return Err(self.refusal_text);
        }
        self.fees = fees;
        self.hashes.push(format!("0x{}", hex::encode(hash_keccak(&bytes))));
        Ok(self.hashes.last().cloned().into())
    }
}

/// Returns `None` at the end of `stream`.
fn read_call(stream: &TcpStream) -> Option<Value> {
    let mut reader = BufReader::new(stream);
    let lines = (&mut reader).lines().map_while(Result::ok).take_while(|line| !line.is_empty());
    let len =
        lines.filter_map(|line| line.strip_prefix("content-length: ")?.parse().ok()).last()?;
    serde_json::from_reader(reader.take(len)).ok()
}

/// Returns the result of one transaction, and the fees of the last one that `node` has accepted.
async fn send_transaction(node: MockNode) -> (Result<Receipt, Error>, [u64; 2]) {
    let (listener, node) = (TcpListener::bind("127.0.0.1:0").unwrap(), Arc::new(Mutex::new(node)));
    let (url, shared) = (format!("http://{}", listener.local_addr().unwrap()), node.clone());
    thread::spawn(move || {
        for stream in listener.incoming().flatten() {
            let call = read_call(&stream).unwrap();
            let (method, mut node) = (call["method"].as_str().unwrap(), shared.lock().unwrap());
            let mut reply = json!({"jsonrpc": "2.0", "id": call["id"]});
            match node.execute_call(method, &call["params"]) {
                Ok(result) => reply["result"] = result,
                Err(message) => reply["error"] = json!({"code": -32_000, "message": message}),
            }
            if node.lost_replies.pop_if(|lost| *lost == method).is_none() {
                write!(&stream, "HTTP/1.1 200 OK\r\nConnection: close\r\n\r\n{reply}").unwrap();
            }
        }
    });
    let (chain, account) = (Chain::new(&url).unwrap(), ACCOUNT_KEY.parse().unwrap());
    let result = chain.send_transaction(&account, None, b"input").await;
    (result, node.lock().unwrap().fees)
}

#[tokio::test]
async fn transaction_outbids_one_that_an_earlier_process_has_left() {
    let nodes = [("replacement transaction underpriced", false), ("ReplacementNotAllowed", true)];
    for (refusal_text, counts_pending) in nodes {
        for fees in [[SUGGESTED_PRIORITY_FEE, 9_000], [GAS_PRICE - 1; 2], [1, 8 * GAS_PRICE]] {
            let node = MockNode { fees, refusal_text, counts_pending, ..Default::default() };
            let (result, paid) = send_transaction(node).await;
            assert_eq!(result.unwrap().gas_used, 7);
            assert!(
                paid[0] <= (3 * fees[0]).max(8 * SUGGESTED_PRIORITY_FEE),
                "{paid:?} after {fees:?}"
            );
        }
    }
}

#[tokio::test]
async fn repeated_replacements_stop_at_a_multiple_of_the_gas_price() {
    let mut fees = [0; 2];
    let refusal_text = "replacement transaction underpriced";
    while let (Ok(_), paid) =
        send_transaction(MockNode { fees, refusal_text, ..Default::default() }).await
    {
        assert!(paid[0] <= 2 * GAS_PRICE && paid[1] <= 10 * GAS_PRICE, "{paid:?}");
        fees = paid;
    }
    assert!(fees[1] > 9 * GAS_PRICE, "{fees:?}");
}

#[tokio::test]
async fn other_refusal_raises_no_fee() {
    let (fees, refusal_text) = ([SUGGESTED_PRIORITY_FEE, 0], "rate limit exceeded");
    let (result, paid) =
        send_transaction(MockNode { fees, refusal_text, ..Default::default() }).await;
    assert!(result.is_err() && paid == fees);
}

#[tokio::test]
async fn lost_replies_lose_no_receipt() {
    let lost_replies = vec!["eth_getTransactionReceipt", "eth_sendRawTransaction"];
    let (result, _) = send_transaction(MockNode { lost_replies, ..Default::default() }).await;
    assert_eq!(result.unwrap().gas_used, 7);
}

#[tokio::test]
async fn no_connection_is_reused_after_a_request_without_a_result() {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let chain = Chain::new(&format!("http://{}", listener.local_addr().unwrap())).unwrap();
    thread::spawn(move || {
        for (index, stream) in listener.incoming().flatten().enumerate() {
            thread::spawn(move || {
                let calls = std::iter::from_fn(|| read_call(&stream));
                for call in calls.filter(|call| call["method"] == "get_connection_index") {
                    let reply =
                        json!({"jsonrpc": "2.0", "id": call["id"], "result": index}).to_string();
                    let header = format!("HTTP/1.1 200 OK\r\nContent-Length: {}", reply.len());
                    write!(&stream, "{header}\r\n\r\n{reply}").unwrap();
                }
            });
        }
    });
    let first_index = tokio::select! {
        biased;
        result = chain.send_request("ignored", &[]) => panic!("{result:?}"),
        result = chain.send_request("get_connection_index", &[]) => result.unwrap(),
    };
    assert_ne!(chain.send_request("get_connection_index", &[]).await.unwrap(), first_index);
}
