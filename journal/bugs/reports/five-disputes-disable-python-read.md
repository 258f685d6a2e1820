# Five disputed packages of a chain disable Python's read

- **Kind:** a certified package is unavailable by its hash. The fix in 5c15548 does not cover it.
- **Promise:** a reader uses a reproduced report if its mappings are proven by refining every ancestor within 240 s (docs/protocol.md, "Repeated keys").
- **Trigger:** two guarantors sign a second report with a false mapping for five consecutive `publish` packages of a chain. One rotation suffices.

**Got:** `find_guarantee` raises `UnavailableError`. The CLI's read and import take about 1 s. 2 of 2 runs. With four disputed packages, Python succeeds too.

**Cause:** `_prove_mappings` (python/src/coreguard/search.py) keeps `visited` per call, so each nested dispute resolves all its ancestors again. A chain of k disputes takes 2^(k - 1) of the 10 permits.
