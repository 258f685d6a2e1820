# A slot that repeats a state came out of order

Found by an independent tester of the followers, with `follow/test_follow_order_with_repeated_states.py`. In a chain of states Z, A, B, A, Z, half of the importers preceded every exporter of their import.

**Cause.** Both followers chose only among the members of the first cycle that they met, and the package that can go first was outside it.

**Fix.** After the cycle's members, they try every other package of the slot.

**Test.** `importer_follows_an_exporter_if_a_slot_repeats_states` and `test_importer_follows_an_exporter_if_a_slot_repeats_states`.

**Cost and limits.** More surveys in such a slot.
