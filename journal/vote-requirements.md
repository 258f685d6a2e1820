# What a vote needs

## Problem

Four bugs of e94e9b63 stopped a network for good although a quorum ran. In each, a step towards the next block waited for something that only a block supplies, or for every validator. Nobody had listed those steps. This is the list, from `ledger/src/rounds` and `node/src/ledger`. Add a row to it with each new condition.

## The list

"Later block" means the block that is being voted on, or one after it.

| Step | It needs | Why that needs no later block, and not every validator |
|---|---|---|
| Have a state | The log, or a snapshot and the records that it commits to | Any one peer supplies both. If all have lost a final record, the authority's offer does (`add_final_offers`). |
| Have a state before the first block | A clock that R peers confirm, and on an empty store a record or an offer for the present (`get_origin`) | The offer counts before it is final. |
| Sign anything (`may_sign`) | A clock that R peers confirm, and a quorum with no later head (`confirm_head`) | The poll asks for heads that exist. Neither part asks whether the roster is current. The quorum is one of the present roster, which after a halt can differ from the head's voters. If only those voters have a quorum, [the authority resumes the ledger](bugs/lost-successor-blocks-recovery.md). |
| The same, for a successor before the first block | Its predecessor's head | That is one validator, and `lost_predecessor` replaces it. |
| Send a vote or a proposal | A durable record in the vote log | Only a block frees disk space, so the vote log has a fixed reserve that does not depend on the state. |
| Send a proposal | The parent state on the disks of the leader and of over a third of the voters | This one can need a later block, if two thirds of the disks are too full for the state. [With fewer copies](bugs/full-disks-halt-ledger-permanently.md), a tolerated loss would end the ledger for good, so it waits for space. |
| Sign after a restart | Its own votes, and the head on which it cast them | Over a third of the voters have that head's parent state, and the vote log has the head. With an unreadable log, it waits for three blocks of the others, so it is one of the faulty third until then. |
| Make a statement | Nothing | What the store cannot tell is `Unknown`, and what may not be sealed is `lagging`. |
| Propose | A quorum's contributions | The wait for further contributions, common signatures and locked blocks has a timeout. |
| Prevote for a block that keeps its parent's time | Nothing | |
| Prevote for a block that advances the time | The network's time: a quorum's floors, from validators that are known to be current | While the schedule covers the present, the schedule shows that. After its end, it takes the authority's offer or every validator. So a block that carries a record then keeps its parent's time, and so does every second later round. |
| Propose or prevote the first block | The network's time, because it has no parent | The authority's offer for the present shows that the validators are current, if it keeps their keys. The authority replaces no key while the ledger has no recent head. |
| Prevote for a block with a record | No other record for that epoch from before the first block | Every second later round omits the records. |
| Precommit | A quorum's prevotes | A block that has them is not checked against the host again. |
| Change the round | A quorum's timeouts, and one of 32 candidates | Timeouts grow to 62 s. A step has two syncs, and a disk counts as failing from 10 s. |
| Make a record final | A round that carries it and succeeds | Round 0 does, and a later round if the sum of the round and the parent's height is even. Whichever round the delays let succeed, it carries records at every second height. |
| Resume without a quorum | The authority's key of each block's parent, and no quorum either of the head's voters, or of any signed roster from the present on | If a locked block changes the key, each key signs its own blocks, in one run each. A validator accepts those blocks without a confirmed head. |

## What still needs every validator

None of these stops a block or a record.

- **The rule Loss.** If more than a third have lost reports of a slot, they seal it only once every voter has confirmed that it holds no unregistered report. The slot otherwise closes at the end of its retention.
- **The network's time after the schedule's end, without the authority.** Replaced validators could hide the later records, and only a record of the authority or the last honest validator refutes them. Blocks continue, but if the voters with a time are no quorum, they keep their parent's time, so retention pauses until the authority returns.

## Options

| Option | Verdict |
|---|---|
| Records in every round | A record that a third of the voters contradict would halt the ledger. |
| Records in fixed rounds, such as all even ones | A constant delay makes the same round decide each height, and that can be one without records. |
| Round 0's timeout follows the recent heights | It would save the failed rounds with slow disks, but a silent leader also causes a later round, and faulty leaders could then raise everyone's timeout. Records need it no longer. Not built. |
| Any offer for the present replaces the poll of every validator | Anyone can replay an offer. Replaced validators would replay the records that replaced them, and then state the time to an empty disk. `replayed_offer_gives_replaced_validators_no_say_in_the_time` has that case. |
| Only the offer, and no block that keeps its parent's time | A restarted voter of e94e9b63 would still refuse the block, and so would any voter if the offer replaces a key. |
| A first block without the network's time | Its time settles slots and starts retention, and voters of e94e9b63 refuse it. |

## Compatibility

No rule of `state/` has changed, so both releases agree on which blocks are valid, and the model checker, which runs those rules, needed no change. Voters of e94e9b63 already accept records in any round, and a block that keeps its parent's time. Their leaders still behave as before, so in a mixed network a record waits for a leader of the new release.
