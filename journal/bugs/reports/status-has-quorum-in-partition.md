# `status` reports a quorum during a partition in which no package gets a receipt

- **Kind:** a wrong answer to the operator, under an ordinary fault.
- **Promise:** `status` shows each fault of the [outage runbook](../../../docs/operator-guide.md#outage-runbook) in its field. `has_quorum` is false when "no package gets a receipt", and `syncing_validators` "reach fewer than a quorum".
- **Trigger:** UDP is dropped between two validators and the other four. The operator's host reaches all six.

**Got:** after 60 s, `has_quorum` is true and `assuring_count` is 6, while `submit` gets no receipt and every `/ready` is 503 for lack of a quorum. `unreachable_validators`, `syncing_validators` and `failing_disk_validators` are empty, so step 2 of the rolling upgrade passes too. The two validators are only in `incomplete_validators`, for which the runbook says "Wait, or raise their `repair_mbit`".

**Repeats:** two of two runs at 95cd0dd. The control passed once.

**Cause:** `NetworkStatus::count_assuring` in crates/client/src/status.rs counts each validator that has a `first_signable_anchor` and a working disk. `ClockAgreement::get_first_signable_anchor` keeps that value when the peers become unreachable. No status message has the `live_count` that `check_readiness` uses.
