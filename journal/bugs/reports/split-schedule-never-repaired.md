# A validator keeps a record that all its peers contradict

**Kind:** a lasting loss of one validator, which stays ready. **Promise:** "A record never changes" (docs/guarantees.md).

**Trigger:** validator 0 holds one record for an epoch, and the other five hold another. The authority of 5c6e8ca or a retired key can cause that. The script restores five validators from backups, so that the authority signs a second record.

**Expected:** validator 0 takes its peers' record.

**Got:** it keeps its own, and reports about 20,000 s of records where its peers have 500 s.

**Cause:** a validator fetches only the records after the end of its own schedule, and never compares earlier ones.
