# A replaced validator was not released after its successor had moved

An independent tester of replacements found it, with `handover/test_moved_successor_blocks_release.py`. It also shows on 5c6e8ca.

**Cause.** Announcements of addresses went only to the current roster, and a validator that had none never polled. The predecessor therefore kept dialling the successor's old address.

**Fix.** A validator also tells the former holders of its index. One that is outside the current roster always polls a member, which covers a predecessor that was down during the move.

**Test.** `replaced_validator_is_released_after_its_successor_has_moved`.

**Cost.** One request every 5 s from each running validator outside the roster.
