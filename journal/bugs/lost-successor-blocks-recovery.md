# `network recover` refused a halted ledger if only the present roster had lost its quorum

An independent tester of the operator's tools found it. The keys of one validator of six and of another's successor were lost, and the other five processes were down during the takeover. After their restart no block followed, and each recovery failed with "5 of the ledger's voters answer, and the quorum is 5".

**Cause.** The next block needs two quorums. The head's voters sign it, and a restarted voter first has its head confirmed by the present roster (`confirm_head`). The command counted only the first, which included the predecessor.

**Fix.** `check_quorum_loss` refuses only if the head's voters have a quorum, and so does a signed roster of the present or a later epoch. A later one counts because the voters resume by themselves in that epoch, which is also the first in which an authority block would be due. The two blocks would conflict, so the command names that time and signs nothing. Only the command has changed, so validators of e94e9b63 need no upgrade.

| Option | Why it lost |
|---|---|
| A quorum of the head's voters confirms the head | Retired keys can sign a false head, and would then confirm it themselves. |
| Count only the present roster | The command could count in one epoch and sign in the next, in which the voters resume. |
| Voters report whether they may sign | It changes the reply to `GetLock`, and a third of liars could refuse or cause a recovery. |

**Cost.** The authority can now sign while a quorum of the head's voters runs. If that quorum can vote, the head is recent, and the recovery is not due. If it was halted for another reason, and resumes in the seconds between the poll of the locks and the authority's block, the ledger can fork, as it can if a silent voter returns then. Each validator's `confirm_halt` shortens that window. This was reasoned, and not tested.

**Tests.** `ledger_recovery::recovery_resumes_restarted_voters_if_only_the_present_roster_has_no_quorum`, `recovery_signs_nothing_if_a_later_roster_lets_restarted_voters_resume`, and `authority/test_lost_successor_blocks_recovery.py`.
