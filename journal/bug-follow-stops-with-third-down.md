Status: open

# With a third down, a follower returns nothing

Found by an independent tester of the known issues, with `known/follow_stops_with_third_down`. Reads still work then.

**Cause.** Validators keep no certificates, so a follower needs a quorum of live holders.

**Attempt.** `is_certified` is unknown instead of false, and Python logs why it waits. No rule of the client alone can return the package: of 2f claims, f may be lies, and f shards rebuild nothing at 1,023 validators. A fix needs validators to store and repair certificates, or durable notes that they saw one. That was not built.

**Test.** The script still fails.

**What remains.** Followers wait for a quorum. `list` and `fetch` work meanwhile.
