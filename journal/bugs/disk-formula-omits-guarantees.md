# The disk formula omitted guarantees

An independent tester of the operator's tools found it: `status/test_disk_formula_omits_guarantees.py`. Packages with 40 KB of outputs took seven times the documented space, and files of 1 KB three times.

**Cause.** Every validator stores the whole guarantee with its outputs, a proof, index rows and now padding. The formula counted only the shard.

**Fix.** The formula and the advice on quotas add the outputs and 6 KB per package. The code is unchanged: outputs are unknown at admission, so `bytes_per_slot` cannot count them, and `packages_per_slot` bounds them instead.

**Test.** Only the script, whose `estimate_bytes` has the new terms, as its docstring prescribes. It was not added to a suite.
