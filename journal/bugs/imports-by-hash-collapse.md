# Imports by package hash collapsed a healthy network

The author of `scenarios/imports-by-hash.toml` found it: among 297 validators without a fault, 80% of the packages got no receipt.

**Cause.** Each guarantor polled 128 validators on streams for each hash. Late replies doubled the sample, and then started a survey of all validators.

**Fix.** A smaller sample that slow replies do not widen, asked by calls, and no poll for a closed slot. [Imports by package hash](../imports-by-hash.md) has the figures, the costs and the options that failed.

**Tests.** `imports::lookups` in the simulation, and `slow_replies_do_not_widen_the_sample_for_a_package_hash` in `recovery`.

**Left.** Every package now gets its receipt, but one run of three had only 93.6% within 1 s, where the scenario requires 99%.

**Still open.** The merged code [failed three runs of three](../imports-by-hash.md#the-merged-code-fails).
