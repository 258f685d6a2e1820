# Full disks stopped voting once the state grew, and only a block could free them

An independent tester of the ledger found it (C1), with `storage/test_full_disks_halt_ledger_permanently.py`. Two full disks of six left each new package pending. At about 3,000 entries the state outgrew the log's reserve, both stopped voting, and retention never ended.

**Cause.** A vote needed a checkpoint of the whole state.

**Options.**

| Option | Result |
|---|---|
| Reserve the largest state | 2^20 pending entries take 108 MB, twice, on each of 1,023 validators of one host. Open slots have no bound at all. |
| Keep appending blocks | 12 KB or more per block, for up to 28 days |
| Leaders list no new entry above a bound | A liar still can, and a leader cannot tell which unlisted entries have a receipt. |
| Log only the position and the votes | If every disk is full and all restart, which is how an operator enlarges disks, the final state exists nowhere. |
| The same, and poll who has the state | 1,023 requests per block from each full validator, and liars answer too |
| The same, and such a validator proposes no block | Built first. An independent tester of the fix then filled five disks of six and lost the sixth, which ended the ledger for good (`storage/test_one_lost_disk_loses_ledger_state.py`). |
| The same, and **a leader waits until over a third of its contributors have the state** | Chosen. A voter without the state sends another variant of its contribution, which a leader of 0.4.0 ignores. No rule of validity changes. |

**Fix.** `ledger/votes.{0,1}` are a second checkpointed log with a fixed reserve. If a checkpoint fails for lack of space, the validator writes its position and votes there, and drops its own proposals. Each block's parent state is thus on over a third of the disks, if its leader is correct. The vote log also has the head block, until the validator locks the next one, which shows that others have stored the head. After a restart the validator fetches the state, applies that block, restores its votes, and only then starts its poll. Other write errors still stop the vote.

**Tests.** `voters_without_space_for_the_state_vote_and_no_restart_loses_a_block` fails without the vote log. `no_block_is_final_until_over_a_third_have_stored_its_parent_state` fails without the leader's wait.

**Cost.** 1.5 MiB of disk per validator. A full validator's turn as leader costs a round. A lock on a block above 768 KiB does not fit, so that block gets no precommit from it.

**What remains.** If the state has outgrown the reserve on two thirds of the disks, the ledger halts until they get space. A lying leader can propose even then, and a restart of all before any has space then loses the state. Release 0.4.0 ignores the vote log, so a validator that returns to it on a full disk counts as one with an old disk.
