# A new follower skips packages that a clock jump has overtaken (open)

It is a known issue, left by `bugs/overtaken-data-not-copied.md`, and has no script. A new follower starts after those packages without an error. A saved cursor fails as expired, although validators store everything after it. The expected failure is `overtaken_package_is_followed`.

**Cause.** Both followers count retention by slots alone.

**Failed attempt.** In 1c1b771, a follower polled the [running times](status-omits-overtaken-predecessor.md) when an open slot had expired, and [listed](overtaken-data-not-listed.md) the slots that they retain. That returned the overtaken packages. But running times also lag after an outage, an upgrade or a lost file, and then do not show what a quorum stores. It caused two worse bugs without any jump, and was reverted: `bugs/new-follower-fails-after-outage.md` and `bugs/expired-cursor-skips-packages.md`. A fix needs validators to state what they have deleted, and not only their time.

**Since the ledger.** Its head alone decides when retention ends, which closes this: see [retention](../retention.md).
