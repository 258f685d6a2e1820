# One lying validator keeps the authority from signing, so the schedule ends

- **Kind:** one validator stops all receipts. The authority logs nothing.
- **Promise:** receipts continue with fewer than a third faulty, and the schedule continues while R validators keep their keys and run (docs/guarantees.md).
- **Trigger:** one of six validators says over CE 209 that its schedule ends at epoch 0. It answers each CE 211 after 4 s, with an end that is one epoch later than its last answer.

**Got:** the authority signs no further record. The schedule ends, and `submit` fails with "no schedule record covers epoch 39". In the control the mock is equally slow but states the true end, and the schedule continues.

**Cause:** `offer_records` in crates/client/src/authority/exchange.rs repeats while the stated end grows, even by less than the offered records. `exchange_with_all` waits for every validator, without a deadline. An exchange lasts up to 5 s per epoch since genesis. The script has short epochs. By calculation, with the default parameters an exchange outlasts a record's six hours once the network is six months old, and each record needs one.

**Elsewhere:** `exchange_records` uses the same loop. `pull_records` repeats too while a validator sends one record per request.
