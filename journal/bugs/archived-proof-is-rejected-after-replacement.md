# After a replacement, the EVM verifier rejects the only proof of an archived package

An independent tester of the connectors found it (D20).

**Cause.** The client returned the head that was archived with the event, and the contract has only the present keys.

**Fix.** `proof --evm` and the gateway's `/proof` prove the archived event against the present head (`archive/present_proofs.rs`). The earlier siblings of its path are the peaks in its own record. Each later sibling ends at the head, or with one of the events that already link old history to the present, and follows from that event's peaks. The validators supply the links that the archive lacks so far. An archived head without a BLS quorum no longer gives `Expired`.

**Cost.** One request to a validator, and one read for each bit of the core's event count. No format or contract changes. If a link is lost, the client warns and returns the archived head, as before.

**Option not taken.** A contract that keeps old keys would let retired ones prove anything.

**Tests.** `links_give_the_proof_of_every_event_at_the_head`, `evm_proof_of_an_archived_package_has_the_present_voters`, and `evm/test_archived_proof_is_rejected_after_replacement.py`.
