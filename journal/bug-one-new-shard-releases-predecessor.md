# One new shard lets a predecessor without its volume be released (open)

An independent tester of the last fixes showed it with `revisions/one_new_shard_releases_predecessor`. A validator restarted without its volume shortly before its replacement, and was in `replaced_may_stop` while its successor lacked seven shards. `bug-predecessor-without-volume-released.md` names this limit.

**Cause.** Since 4d36881, `has_tenure_data` takes one shard of the tenure and closed slots for an intact disk, although the predecessor itself counts missing shards.

Open.
