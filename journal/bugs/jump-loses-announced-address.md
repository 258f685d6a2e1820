# After a clock jump, `status` could not reach a predecessor that had moved

An independent tester of the fixes for clock jumps found it with `addresses/test_jump_loses_announced_address.py`. A running predecessor with a `public_address` stayed in `replaced_unreachable`.

**Cause.** Address books counted retention by slots. Validators removed the announcement of an overtaken tenure, and the Rust client neither fetched nor accepted it. Python accepts every key of its schedule.

**Fix.** A validator keeps an announcement until the tenure's shards are deletable. `status` gives its book the validators' oldest stored anchor, and fetches announcements while it dials overtaken predecessors.

**Rejected, not built.** Keeping every announcement forever would eventually exceed the reply limit of CE 224.

**Test.** `status_reaches_a_moved_predecessor_whose_tenure_a_jump_has_overtaken`, which also covers a restart and the later removal.

**Cost.** `status` asks three validators for announcements if a tenure is overtaken. A validator without a confirmed time accepts announcements of all retired keys, and removes them once it has one.

**Unchanged.** `push_announcement` still counts by slots, because it runs at a start, when no time is confirmed. An overtaken predecessor learns its successor's address by polling.
