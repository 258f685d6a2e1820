# The seeds that failed the ledger's gate

12 of 2,000 seeds failed after [the switch](ledger-switch.md). This page has their causes, and those of every later failure. All runs are of the random simulation, in a release build without LTO on a shared host.

## Method

`RUST_LOG=coreguard_simulation=debug` now prints each final block, event, stored shard and assurance with its host. With that, one `grep` for a report's hash shows its history. A fix changes what a seed does, so a seed that passes afterwards proves little, and each fault of the product has a test of its own. All nine simulation tests of the next sections failed on the product code of ac1a6597.

## Faults of the product

| Seeds | Violation | Cause | Fix | Test |
|---|---|---|---|---|
| 930304 | Invariant 2 | A replaced key stores shards for one more epoch, and assured a report that was anchored after its term. Its successor inherits only earlier ones, and denied it. | A key assures and confirms no uncertified report after its term. | `replaced_validator_assures_no_report_that_its_successor_may_deny` |
| 930241, 930472, 931073, 931236, 931605, 931633, 940128, 940200 | Two quotas on a first holder | The list of predecessors had every other key of the index. So a replaced validator inherited a second quota from its successor. | Only earlier keys count. | `successor_inherits_a_quota_and_its_predecessor_does_not` |
| 920006, by its symptom | Two quotas on a successor of an earlier epoch | It inherited a second quota of its own term, which no predecessor can have assured. | The second quota covers only the predecessor's term. | `successor_inherits_no_quota_of_its_own_term` |
| 930308, 930998, 931752, 931770, 940092 | `follow` skips certified reports | All were forgeries with a unique package hash. If too few validators answered whether a hash repeats, the follower compared the report with its bundle, and omitted it. So an outage changed its output. | It asks again until two thirds have answered. | `outage_of_the_repetition_check_omits_no_certified_report` |
| 942260 | `complete_anchor_end` passes a package with a receipt | The package was pending, and one of its 342 correct holders was a predecessor that was down. Its successor's denial completed two thirds. | An index denies only if each earlier key that is still needed does too. | `denial_of_a_successor_completes_no_slot_while_its_predecessor_is_down` |
| 952441, 952796 | A client panics. | A search for schedule records asked a liar twice. Its second page replaced its first, which then had no sender to ask. | A sender can only extend its page. | `page_keeps_a_sender_that_later_contradicts_it` of `recovery` |

In 930304 no receipt could have had that assurance, because a certificate's epoch is never before the guarantee's. The node's review had dismissed the case for that reason. But a confirmation names no epoch, and a client with a slow clock asks the replaced keys. So the product changed, and the check did not.

Four of these six faults are one mistake: a rule spoke of a *validator* where it had to distinguish the keys of an index.

## Faults of the checks

| Seeds | The check | Why it was wrong | Now |
|---|---|---|---|
| 930821 | Invariant 4 counted the holders whose append had succeeded. | A power loss failed an append that had reached the disk, and the next start found the shard. | The start's scan reports it too. The seed passes with the same digest of all messages. |
| 942182 | Invariant 8 waited 40 slots only for receipts whose assurers it had observed, and required all others at once. | A receipt with assurances of faulty peers was pending between two listings, five blocks after a halt. | One wait of 40 slots covers both. |
| 942405 | P1 allowed the validators' time to lag by one slot. | Eight of nine validators were down or had wrong clocks twice, and each outage cost 3 to 5 s. The guarantees allow an outage's length, and [no rule can do better](bugs/outage-shortens-time-offset.md). | It allows the length of each outage of more than two thirds. Once a quorum signs again, the allowance shrinks to the measured lag, and never grows without another outage. |
| 956414 | `follow` could omit a false report only if another report of its hash had a `Certified` event. | A receipt certifies a report too, and its event can come much later. See below. | Receipts count as well. |
| None | `follow` had to return each certified forgery with a unique hash. | See below. | It may omit one only if a host has since falsely claimed a repetition over CE 219. |

Suppose that one validator claims a repetition, 681 deny it and 341 are silent. If the silent ones are faulty, the claim is true and the follower must omit the false report, or it returns a hash twice. If they are down and the claim is a lie, it sees the same. Waiting is no way out, since colluders could then end every follower with `ExpiredCursor`. A report that matches its package is returned in both cases, and the check still requires that.

In 956414, colluders repeated in slot 44 the hash of a package of slot 30 that had a receipt. All four answers over CE 219 truthfully claimed the repetition, and the follower omitted the forgery at 99 s. The ledger certified the forgery at 112 s, but left the real report undecided and then halted. The check read the events at about 248 s, and the real report's came at 249.9 s, so it took the hash for unique and required both reports. That contradicts the promise of each package once, and `report_that_repeats_the_hash_of_another_slots_package_is_not_returned`. The check now exempts only what it would have exempted after that event, and still requires the report that has the receipt. The product did not change, and the seed passes. No range has run with this check. The debug line of an event now has its package hash, which this trace needed.

Two checks became stricter.

- **The quota.** Every successor could store two quotas. Now a host may exceed one only by reports of its predecessor's term that its predecessor stores, and by at most one quota. My first version of that read the disk of a predecessor that was one of the liars, and failed seed 948138. Three tests counted assurances, which a pending entry no longer gets. They now count the shards on disk, and require exactly one quota.
- **Invariant 8** exempted every forgery that contradicts its shards. It now does so only after a fault has destroyed an assurer's shard of it.

## Findings of the review

These are findings 8 to 11 of [the node's review](bugs/review-of-the-switch-node-leads.md).

| Finding | Fix | Test |
|---|---|---|
| An unconfirmed head has lasting effects. | Before the start poll, a head counts only if at most a third of its voters are retired. `history_start` is bounded by the clock too. | `head_that_retired_keys_can_forge_confirms_no_shard_before_the_start_poll` |
| Sixteen authority blocks hide sixteen final ones. | A voter counts only if its head is not after the halted one, or is one of those blocks by its hash. | `series_of_authority_blocks_hides_no_final_block` |
| A key at another index states its old shards. | Only a shard of the present index is held. | `key_that_returns_at_another_index_does_not_confirm_its_earlier_shard` |
| A rollback claims unclaimed shards. | Before the first block, they are also written to the quarantine file of 0.3.0. | `report_that_is_unclaimed_before_the_first_block_is_quarantined_for_a_rollback` |

Requiring the start poll for every head would have been simpler. But that poll needs a quorum, so with a third down a restarted validator would never sync. The review proposed the halted height plus one as the bound for authority blocks. That would not count the voters that have already taken them, so later ones could not follow.

A key at another index still confirms its old shard of a certified report, since the index of the store has no shard index there. That answer decides nothing. No test has a head that is really forged, and none runs a binary of 0.3.0 on the quarantine file. A validator that stays up but cut off while a quorum of keys retires still trusts its earlier poll.

## Ranges

| Code | Seeds run | Failures |
|---|---|---|
| ac1a6597 | 253 from 940000 | 940092, 940128, 940200 |
| The first fixes, uncommitted | 615 from 942000 | 942182, 942260, 942405 |
| e4f8c0a3, before its last rebase | 416 from 944000 | None |
| 8c8a7845 | 94 from 946000 | None |
| daac44ae | 274 from 948000 | 948138 |
| **c40de102** | **950000 to 951999** | **None** |
| 0fc44d0a | About 1,220 from 952000 | 952441, 952796 |
| **d81ab103** | **954000 to 955999** | **None** |
| 32a19a74 | 886 from 956000 | 956414 |

The range of 32a19a74 was stopped after 886 seeds. Every other incomplete range was stopped for newer code.

## A restart while the wall clock is set
Seed 4222 of a later commit broke invariant 6, that no block's time is ahead of every correct clock, by 0.53 s. The network's time was 7,200 s ahead of the wall clocks. Four of six validators then restarted while their wall clocks were set forward, one of them by 0.53 s. Each added its saved offset to the new wall time, so two thirds showed a later time, and the network took the smallest of the four. That is the stated behaviour for two thirds of wrong clocks, and the check saw only wall clocks. It now also counts the time that a restarted process really shows, up to the network's time plus the step. A second reader rejected the first correction, which counted that limit for every restart.
Later changes to the traffic give that seed another history, so the corrected check has not run on the failing one.

## A floor that is adopted over slow links
Seed 1002821 at 6ad59b39 reports a signature 533 ms after the signer's last slot, where the check allows 500. That signer's wall clock was 17 hours behind, so it had adopted its peers' floor, while its replies were slow. It takes the lower bound of that floor, which left it 730 ms behind until the links healed. The promise requires clocks within 500 ms, so it is not broken, and the check assumes more than the design gives. The check is unchanged, so such a seed can fail again.

## The release's seeds
[The release's checks](release-checks.md#seeds) have the last ranges, and the open bug of a package from before the first block.
