# After a restart, `evm feed` never outbids its own pending transaction

An independent tester of the connectors found it (D21).

**Cause.** Each call began with the suggested fees, and ended at the first error. Geth replaces a transaction only if both fees rise by 10% (`list.Add` in `core/txpool/legacypool/list.go`, `ethereum/go-ethereum` at 046030df1f), and no standard method returns the pending one's fees.

**Fix.** After a refusal that a pending transaction explains, the feeder doubles both fees and sends again at once. It tells that by the count of pending transactions, or by Geth's text.

That alone would raise the fees without bound during a halt of the L1, and pay them afterwards. So the priority fee stops at twice the gas price, and the maximum fee at ten times. A transaction that is stuck below the base fee has both fees below the gas price, so it can always be outbid.

The hash is now computed locally. A lost reply or a failed poll no longer ends the wait for a receipt, so `evm deploy` still gets its address, which an independent tester of the clients showed too (`evm/test_failed_receipt_poll_loses_contract.py`). If the node is silent for 60 s, the error names the transaction.

**Cost.** A restart can pay twice the earlier priority fee. At the limits, each poll makes some tens of refused requests.

**Option not taken.** `txpool_contentFrom` has the fees, but is no standard method.

**Tests.** `crates/evm/tests/it/transactions.rs`, and `evm/test_feeder_never_replaces_pending_transaction.py`.
