# A clock jump stopped `list` while a third of the validators were down

An independent tester of the fixes for clock jumps found it with `listing/test_jump_in_outage_stops_listing.py`. With two of six validators down, the clocks of the others jumped by more than retention, and `list` failed with "0 synced validators sent a listing" until the two returned.

**Causes.** There were two, and fixing only the first changed nothing.

1. Such a jump overtakes every closed slot, so a validator seals nothing until it has seen a quorum, like an empty disk. The retained slots before its new recent range stayed open, and every listing covers them.
2. One of those slots expires undecided in every slot. It was unsynced until the next pass of `custody/overtaken.rs`, whose backoff reaches 16 round intervals.

**Fix.** While it awaits a quorum, a validator compares the gap with the lists of all validators, one scope at a time. A scope counts if two thirds answer for each slot, and none holds a report that this validator lacks. Once the whole gap is compared, CE 208 calls it synced for clients, also as its slots expire. Seals, exclusions, CE 205, `/ready` and the listings for validators are unchanged.

**Why a listing stays complete.** A client merges the listings of two thirds, which include an honest assurer of each certified package. That fails only if the assurer has lost its disk. So only a process that has had all slots synced since its start may use the comparison: it has every report that it assured. The comparison is a second, independent condition. Liars can name a report to make it fail, which leaves the explicit error, but cannot hide what an honest validator holds. Nothing is stored, and reopened slots or a step back of the clock discard the result.

**Rejected designs.**

- *Call expired, open slots synced.* They include the last real slots before the jump, and on a refilled disk all overtaken slots. A listing could then omit a certified package without an error.
- *Remember the range that was compared before the jump.* A validator cannot tell skipped slots from slots that it missed.

**Tests.** `package_is_listed_after_a_jump_while_a_third_is_down` fails without the fix. `empty_disk_lists_no_open_slots_without_a_quorum` fails without the first condition, and `validator_that_missed_a_package_during_a_jump_does_not_deny_it_without_a_quorum` without the second.

**Cost and limits.** It adds one reading of the seals per scope of the gap, at about one scope per slot, and repeats it while it shows a difference. `list` still fails with its explicit error if one of the remaining validators starts after the jump, or lacks a report that too few others hold. It also fails again if the outage outlasts a retention period, as the recent slots then expire undecided. The expected failure for a restart is `package_is_listed_after_a_jump_and_a_restart_while_a_third_is_down`.

**Since the ledger.** Its head alone decides when retention ends, which closes this: see [retention](../retention.md).
