# Stalled uploads stopped a core

An independent tester of the guarantor found it, with `admission/test_stalled_uploads_block_core.py`. New packages waited until the next rotation.

**Cause.** Uploads under many keys reserved all package memory.

**Fix.** All uploads share a quarter of it, and repeated packages a separate eighth. An upload that finds its share full evicts slow ones.

**Test.** `stalled_uploads_under_many_keys_are_evicted`.

**Cost and limits.** By default, a guarantor receives about nine of the largest bundles at once. Six stalled uploads of one package can still lock its builder out of that package.
