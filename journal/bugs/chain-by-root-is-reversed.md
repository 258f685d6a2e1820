# `follow` reversed a chain that imports only by segments root

An independent tester of the last fixes found it, with `follow/test_chain_by_root_is_reversed.py`. Five packages of one slot exported Y and Z on core 1, A and Z on core 0, and A on core 1. Both followers of core 0 reversed 8 to 11 of 16 chains.

**Cause.** Both roots of the cycle had an unselected exporter in the slot with imports, so their ranks were equal and the report hashes decided. Only those exporters' packages name the roots that they import.

**Fix.** If the best ranks are equal, both followers trace the contested roots through the slot's other packages, by root and by package hash. They start with the importer whose roots have the shortest chain of imports (`Ancestry`). A root that can only descend from another has the longer chain.

Any builder can add to that ancestry by exporting one of its roots, so the trace is limited:

- It surveys at most 16 keys and fetches at most 16 packages. The limit is per cycle and the order of the requests is fixed, so that a restart within the slot does not change what is traced.
- It fetches only certified packages, which validators must serve, and retries those like its own. An uncertified one may never arrive.
- A key with an unknown exporter counts as exported only if the known packages cannot start the cycle. So one uncertified package in this chain does not change its order.

**Tests.** `cycle_starts_at_the_root_that_another_core_has_exported_first`, in the simulation and in Python, and `uncertified_exporter_of_another_core_is_not_fetched`. Python's also checks the limit.

**Rejected without a trial.** Reading only the direct exporters' imports fails if another package lies between the cycle and its descendant. A timeout for the fetches would make the order depend on the link, and would let liars add that delay to every cycle.

**Cost and limits.** Nothing unless a slot has a cycle with equal ranks. Each traced key then costs a survey, a poll for deleted exporters and a count of holders.

The packages do not prove the order of submission. The same five could have been sent as Y, Z, A on core 1 and then Z, A on core 0. The order returned is the one in which each importer follows an exporter of its root in both histories. If both roots have independent exporters, or several exporters are uncertified or beyond the limit, there is no such evidence, and a builder that needs its own order imports by package hash.

The limit of 16 was removed later: see `follower-order.md`.
