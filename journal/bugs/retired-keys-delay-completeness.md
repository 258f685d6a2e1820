# Retired keys kept validators incomplete after a long outage

The black-box profile `years` found it, with seed 9109. All six validators were incomplete 60 s after their start.

**Cause.** They had closed every retained slot within 10 s. But 189 million slots had expired while they were down, and the search for [overtaken data](overtaken-data-not-copied.md) asks every key that held an index in those slots. It asked the roughly 90 retired keys of each index one after another, with a timeout for each. The first suspicion, that the predecessors had to be declared lost, was wrong.

**Fix.** `skip_empty_slots` asks the keys of an index concurrently.

**Test.** `validators_become_complete_after_an_outage_that_spans_many_tenures` fails without it.

**Cost.** The same dials, but at once. Skipped slots that do hold reports are still read from one predecessor after another.
