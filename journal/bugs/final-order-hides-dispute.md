# The final order hid a dispute

An independent tester of the builder's tools found it, with `follow/test_final_order_hides_dispute.py`. Two colluding guarantors had two reports of one package certified, and `follow --final` printed both without a mark.

**Cause.** The follower of the final order did not compare package hashes.

**Fix.** A certification is marked `is_disputed` if an earlier one of the final order has its core, anchor slot and package hash. That depends only on proven events before it, so all followers agree. A follower keeps the hashes of open slots, and of slots with an undecided entry. A resumed one reads each core's events of the open slots again, so the cursor's format is unchanged.

| Option | Verdict |
|---|---|
| Mark both reports | A live follower would have to hold each package until its slot closes, which takes over 20 slots, or disagree with a late one. |
| Audit, and omit the false report | The result depends on the programs that a follower can run, and on expiry. |
| A field in `FinalPackage` | The documented pattern that destructures it would no longer compile. The mark is a method of the follower, as in `Follower`. |

**Tests.** `live_late_and_resumed_followers_mark_the_second_report_of_a_package`, which fails without the fix, and `closed_slot_is_kept_only_while_it_has_an_undecided_entry`.

**Cost.** Two more reads for each core after a resumption, and 36 bytes for each package of an open slot.

**What remains.** A false report that claims the hash under another core or anchor slot is not marked. The events of one slot cannot show it, and the validators' index of repeated hashes changes with time, so followers would disagree. An audit refutes it.
