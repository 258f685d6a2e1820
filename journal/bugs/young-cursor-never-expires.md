# A young cursor never expired

Found by an independent tester of the CLI, with `cli/young_cursor_never_expires` and `connectors/cursor_skips_expired_packages`. A cursor that was saved before its first slot closed skipped expired packages.

**Cause.** Only a move of the boundary set `has_advanced`.

**Fix.** The first complete poll raises the boundary to a retained slot and sets the flag. A cursor without the flag expires with its first finished position.

**Test.** `cursor_that_was_saved_before_its_first_slot_closed_expires` and `test_cursor_with_an_expired_position_expires`.

**Cost and limits.** None known.
