# A live package passed older ones while no slot closed

An independent tester of the clients' recorded histories suspected it from the code. It has no script.

**Cause.** A complete poll of the Rust follower starts at the first slot that is not closed, and has a bounded scope. Sampled polls start at the first unsettled slot. With a long backlog, nothing listed the slots in between.

**Fix.** While such slots exist, the follower lists them in order from two thirds, as it does without a quorum, and runs no sampled poll. Python always lists up to the present.

**Test.** `live_package_does_not_pass_older_ones_while_no_slot_closes`.

**Cost.** In that state, live packages take up to four slots, and the follower waits after about 4,096 packages.
