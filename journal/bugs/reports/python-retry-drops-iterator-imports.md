# A repeated `submit_resumable` call certifies a package without the imports of its iterator

- **Kind:** a receipt for other work than the caller gave, after an ordinary fault. Commit 60144c6 introduced it, and made iterators a documented argument.
- **Promise:** the call may be "interrupted and repeated" with the same arguments (python/README.md).
- **Trigger:** `imports` is a generator. The first call times out in an outage, before it has signed a package, and a retry loop repeats it with the same arguments.

**Got:** a receipt for a package with 0 of its 2 imports, and no error.

**Repeats:** 2 of 2 runs. The control, with a list, passes. So do 7ffcbd2 and release 5c6e8ca, which read the generator only when they sign.

**Cause:** `imports = tuple(imports)` (python/src/coreguard/client.py) consumes the iterator at the start of a call that may record nothing. No copy inside one call can serve the next, so the script also accepts a `TypeError` for an iterator.

**Elsewhere:** by the code, a retry after the first call has written its journal entry raises `ValueError`, which blames the journal.
