# A handover counted as an outage

Found by an independent tester of the clients' recorded histories, with `history/handover_counts_as_outage`. One crash during a handover stopped receipts and `follow` for the packages that were not copied yet.

**Cause.** Confirmations asked only the current keys, and certificates only those of the last two epochs.

**Fix.** Both clients count a replaced key's shard while its successor lists the report. Without that condition, retired keys could confirm an excluded report. Both also collect certificates for the epochs of earlier replacements.

**Test.** `predecessor_completes_a_quorum_while_its_successor_lacks_the_shard` and `test_predecessors_complete_a_receipt_only_if_their_successors_list_the_report`. `handover/test_python_receipt_fails_in_handover.py` showed Python's half.

**Cost and limits.** A certificate admits the keys of two consecutive epochs, so it cannot combine keys that never overlapped.
