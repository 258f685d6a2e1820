# Schedule repair and the authority: trials and leads

An independent tester ran these on 2135ca9. The eight finds are in `checks/system/` (`test_authority_keeps_replaced_record`, `test_confirmed_record_never_replaced`, `test_gateway_keeps_replaced_record`, `test_interrupted_proposal_moves_key`, `test_manual_repair_keeps_proposal`, `test_moved_authority_signs_first_address`, `test_receipt_embeds_minority_record`, `test_rpc_guarantors_follow_fast_clock`). Their splits come from restored backups, and not from an earlier release or a lying validator.

**Tried without a find.**

- Four rounds of key rotation, an old or empty disk, and a replacement, twice. No validator exited or logged a different record, and all 40 packages were read back.
- A validator with a false record that was down, ran 5c6e8ca, or was repaired by hand while 8 packages were certified. It exited at most once, and then served all 8 shards.
- A false record that replaces the validator itself, with tickets. It exited once and became ready.
- A rolling upgrade from 5c6e8ca, with `status` after each step.
- RPC's statuses, receipts and segments with the clock a day ahead, after a step, a restart and a lost disk.
- `--output` and `--journal` on links to a key, the network file and a directory, and `--journal` on a FIFO.

**Seen, not examined.**

- With four of six validators down, which no promise covers, `fetch file --receipt` had not finished after 15 s.
- The current `status` got no answer from a network of e1ce96c.

**Not run.**

- Lying validators: bounded surveys, unverifiable guarantees and slow acknowledgements were only read. A liar with a retired key may mislead a new authority or client as validator 0 does in the finds.
- Partitions, and a full disk, during a replacement of records.
- RPC's link rate, and the detection of the desired state's writer. A writer outside a container may be invisible through a single-file bind mount. `truncate(2)` gives `MODIFY` without `CLOSE_WRITE`, which may block removals until the next save.
- A repaired validator may keep tickets that it verified under the false record.
