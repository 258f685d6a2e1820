# `verify` accepted what a retired roster had forged

An independent tester of the builder's tools found it, with `receipts/test_verify_accepts_retired_keys_proof.py`. Six replaced validators repeated their term on empty disks. `verify` accepted their finality proof without a warning, although the current validators were reachable and denied it. The same held for the receipt.

**Cause.** `verify` asked the network only for signers that `network.json` did not name, and it always names the first roster.

**Fix.** A roster counts as current if each of its quorums has more than a third of the validators of the present epoch, since one of those is honest. If the local records do not show that, `verify` fetches the present record. If that does not show it either, the current validators must confirm the proof's event. They must confirm a receipt's report if its roster is known to be retired. `are_signers_confirmed` is false with `--offline`, after expiry, and for a receipt whose roster's state stays unknown.

| Option | Verdict |
|---|---|
| Always confirm the event | A current roster's signatures need no connection, and a receipt made during a halt has no event. |
| Fail for a receipt if no validator answers | Rejected. Every receipt is older than the first record, so none would verify offline by default. A proof does fail then. |
| Fail after the events are deleted | No old receipt or archived proof would verify. Nothing can tell these from a forgery with an old anchor slot. |

**Test.** `receipt_and_proof_of_a_retired_roster_fail_if_the_current_validators_deny_them`, which fails without the fix. The compatibility test of old receipts now passes `--offline`, because it would otherwise dial the addresses of its fixtures.

**Cost.** After the first record has ended, `verify` sends a request unless `--records` covers the present. Without a connection it first waits for that timeout.

**The libraries.** `Client::verify_receipt`, in Rust and Python, checked only signatures and records. It now shares `RosterState` and `confirm_report` with the command, and fails with `DeniedReceipt`. `receipt_that_only_retired_validators_know_does_not_verify` in the simulation fails without that. Reads and resumptions take the caller's own receipt, and must work with only R validators, so they use `verify_receipt_signatures`.

**What remains.** A verifier that reaches nobody but the retired validators cannot learn that they are retired.
