# The gateway answers 200 to a commitment that no input has

- **Kind:** wrong answer. The returned bytes do match the commitment's length and BLAKE3 hash.
- **Promise:** a get returns "the input, checked against the commitment", and 404 if "no input has this commitment" (docs/gateway.md).
- **Trigger:** bad input, no fault. A commitment has the segments root of a 20,000-byte input, and the length and hash of its first 100 bytes.

**Expected:** 404.

**Got:** 200 with those 100 bytes, whose commitment has another root.

**Repeats:** 2 of 2 runs. The control, with the hash of other bytes, gets 404.

**Cause:** `fetch_input` (crates/cli/src/gateway/reader.rs:17) truncates the segments to `input_len` and checks only the hash. It checks neither that the padding is zero nor that the root has no further segments.

**Elsewhere:** `is_published_file` and Python's `verify_file` compute the root.
