# A refilled disk that becomes full stays full

**Kind:** denial of service. **Promise:** "Data expires when retention ends" (docs/guarantees.md).

**Trigger:** a validator refills its disk, which then becomes full.

**Expected:** it frees its expired shards, as a validator with an ordinary full disk does.

**Got:** in 150 slots it deletes 7% of its bytes and is never ready. Its peer deletes 59%.

**Repeats:** 4 of 5. The control passes.

**Cause:** a section with old and live shards is deleted only after the live ones are copied and a checkpoint is saved. Both need free space.
