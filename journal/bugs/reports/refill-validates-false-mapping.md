# After one refill, `audit` calls a false mapping of a certified parent valid

- **Kind:** wrong answer, caused by 34cfc27.
- **Promise:** if two guarantors sign a false mapping, `audit` fails (docs/guarantees.md, "What is trusted").
- **Trigger:** two of six validators give a second report of a parent to one honest validator, which is then down until the parent expires. The other five certify the correct report. The two sign a child with the second report's root. After the parent's expiry, one other validator is refilled and becomes complete. The two then name the false root over CE 253.

**Got:** `audit` exits with 0 and `is_valid: true`, although two honest validators hold the certified root. 3 of 3 runs. The control, without the refill, gives `null`.

**Cause:** `Client::fetch_expired_roots` (crates/client/src/expired_roots.rs) counts an empty reply towards the two thirds that "include an honest holder of every certified report". Roots are neither repaired nor handed over, so a complete validator that was refilled or replaced also sends an empty reply from `Catalog::find_expired_roots`. Two liars, one honest holder of the second report and that reply are four. Python's `fetch_expired_root` has the same rule, which was only read.

**A possible fix:** count an empty reply only from a validator that held the history of that anchor slot when it expired.
