# A strict gateway rejects a new batch in the Nitro poster's own check

An independent tester of the connectors found it (D17), with `l1-block-bound=ignore`.

**Cause.** The gateway took every `MaxTimestamp` for a time of inclusion. In `OffchainLabs/nitro` at b72783f5a8, the poster's check uses `l1BoundMaxTimestamp` (`arbnode/batch_poster.go`). That is 2^64 - 1 with `ignore`, and also with any bound once a message is near the maximum delay. With `safe` or `finalized` it derives from an old block, so it can precede the certification.

**Fix.** That check passes a block hash of zero (`simulatedMuxBackend.PeekSequencerInbox`), while `inbox_tracker.go` and `stateless_block_validator.go` pass the real one. The replay binary also has zero, but reads preimages and no gateway. So zero means that the inclusion is still to come. `MaxTimestamp` is then a lower bound, or the present if it is 2^64 - 1, and only the rule "certified before its inclusion" is skipped. No verdict on an included batch changes.

**Options not taken.** Testing only for 2^64 - 1 misses the old blocks. Skipping all rules for a zero hash would let a poster post what nodes reject, such as an excluded core.

**Tests.** `strict_rules_leave_no_certificate_without_a_verdict`, and `gateway/test_strict_gateway_rejects_nitro_self_check.py`. Nitro itself was not run.
