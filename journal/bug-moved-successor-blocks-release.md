# Open: a replaced validator is not released after its successor has moved

An independent tester of replacements found it, with `handover/moved_successor_blocks_release`. It also shows on 5c6e8ca.

**Cause.** Announcements of addresses go only to the current roster, and a validator that has none never polls. The predecessor therefore keeps dialling the successor's old address.

**No fix has been tried.**
