# `network recover` accepted neither key after a locked rotation

An independent tester of the operator's tools found it in e94e9b63. Two of six validators were lost after the others had locked the block that rotates the authority's key. Each key's run then failed, and named the other key.

**Cause.** The locked block may be final, so the recovery must keep it. It needs the old key's signature, and the block that appoints the successors needs the new key's. One run has one key. Validators also refused the locked block alone, because the last block's time had to show the halt.

**Fix.** The old key's run signs the locked block, gives it to the validators, and ends with an error that names the next key. The validators then answer that key, and its run continues as after an interrupted recovery. A series of authority blocks may end early only with a change of the authority. `confirm_halt` now compares the halted head's age with the validator's own clock, which the last block's time had implied.

| Option | Why it lost |
|---|---|
| Drop the lock | The lost leader may have made that block final, and clients may have read it. |
| An option for the second key | The two keys may be on different machines, and the documented steps would still fail. |
| Pass the signed block in the `.blocks` file | Each key has its own file, and validators answer only the present authority. |
| Let the locked block's prevotes stand for the old signature | Validators of e94e9b63 would never accept that series. |

**Cost.** Validators of e94e9b63 refuse the locked block alone, so this recovery needs upgraded validators. They accept the completed series from their peers. A validator must not return to e94e9b63 between the two runs, which would not replay its log.

**Tests.** `ledger_recovery::recovery_completes_a_locked_rotation_with_one_run_for_each_key`, and `authority/test_locked_rotation_blocks_recovery.py`.
