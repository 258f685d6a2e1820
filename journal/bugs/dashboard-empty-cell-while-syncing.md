# A syncing validator showed its newest cell as empty

An independent tester of the followers saw it once. It has no script.

**Cause.** The heartbeat marks a syncing validator's slots as unobserved, so a new slot counted as observed until the next heartbeat.

**Fix.** The grid also reads the current status. It costs nothing.

**Test.** `syncing_validator_calls_no_cell_empty`.
