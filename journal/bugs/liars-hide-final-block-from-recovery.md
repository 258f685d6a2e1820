# Liars can hide a final block from `network recover`

A reviewer of the ledger's clients found it by reading ([finding 11](review-of-the-switch-client-leads.md)). It has no fix.

**What it takes.** A final block has 683 precommits, and each of those voters has the block as its lock or its head. `select_lock` keeps the block if one of them answers truthfully, and a voter whose later head cannot be fetched is not counted. So all 683 must be lost or lie: twice the 341 for which the ledger promises safety.

**Why no rule can prevent it.** Take 342 lost validators, 341 liars and 340 correct ones. In one run, the lost ones and the liars make a block final, and none of its messages reaches the 340. In another, nobody proposes a block, and the 341 are correct. The disks and the answers of all that remain are the same in both, and the block's body exists on none that will send it. The command must act alike in both runs.

| Option | Why it lost |
|---|---|
| Refuse with fewer than 682 answers | A recovery is needed only with at most 682, so it would work only if exactly 341 keys are lost. The guarantees promise one with a third of the keys. |
| Also ask for prevotes and proposals | The 340 have seen neither. |
| Ask clients or archives for their heads | A header shows that a block is missing, but the next state needs its body. The operator could then only give up the network or undo the block. |
| Let a validator refuse the authority's block if it has another lock | A validator that answers has shown its lock already, and a superseded lock would keep it out. |

The command prints `tolerated_fault_count`, which is exact by the argument above. A follower that has read the undone block gets `LedgerFork`. `recovery_keeps_a_block_that_only_a_lost_validator_knows_to_be_final` covers the case within that count.
