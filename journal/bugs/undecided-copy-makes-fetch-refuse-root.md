# An undecided package made `fetch --segments-root` refuse a certified one

An independent tester of the reads' fixes showed it with `reads/test_undecided_copy_makes_fetch_refuse_root.py`: a file is published again shortly before it expires, while its guarantors are cut off. It was a regression of the [check of holders](rpc-read-returns-uncertified-package.md), and was never released.

**Cause.** `fetch` looked for another package of that root only if the first was known to be dropped.

**Fix.** It also looks before it refuses one for too few holders.

**Test.** Only that reproduction, which is too long for CI.
