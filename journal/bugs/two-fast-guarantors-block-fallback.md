# Two fast guarantors made a builder blame its clock

An independent tester of request histories found it, with `history/two_fast_guarantors_block_fallback`. `submit` failed at once, and tried no fallback core.

**Cause.** Two guarantors sufficed for a clock error.

**Fix.** Both clients need two thirds of the validators for one. A pair that disagrees with those by over a signing window counts as down.

**Test.** `two_guarantors_with_fast_clocks_neither_blame_the_client_nor_end_retention`.

**Cost.** A disagreeing pair causes a poll of all validators per probe.
