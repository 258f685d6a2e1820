# One validator makes `submit` write receipts that do not verify

**Kind:** a wrong answer: exit status 0 with an invalid receipt. **Promise:** a receipt passes `verify` (docs/cli.md), also with one faulty validator.

**Trigger:** validator 0 runs with a second record for the current epoch, as in `confirmed_record_never_replaced.md`. That record has another key at index 3. The other five validators run too.

**Expected:** each receipt passes `verify --records` with the authority's file.

**Got:** 8 of 58 and 10 of 59 fail with "is not a valid receipt: the record for epoch 2 overlaps a different record".

**Repeats:** 2 of 2. In the control, which restores all six, 60 of 60 verify.

**Cause:** a client takes each record from one peer (`ScheduleFetcher::fetch_page` in crates/recovery/src/schedule.rs), and embeds it in the receipt. Both records have the same seed, which `derive_record_seed` computes from the first epoch, so the signatures of the other five indices verify under either.
