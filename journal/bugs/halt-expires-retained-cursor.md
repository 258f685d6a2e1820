# A follower called a cursor expired during a halt

An independent tester of the operator's tools found it, with `follow/test_halt_expires_retained_cursor.py`. A third of the validators were down, and the schedule had ended. `follow` failed with `ExpiredCursor`, although the halted ledger retained every package after the cursor.

**Cause.** Without a trusted head, the client took retention from the validators' time floors, as for release 0.3.0. Floors advance in a halt, and retention does not. `find_first_retained_anchor` did the same if no validator had supplied a valid head.

**Fix.** Both use `limit_to_retention`, which also asks the validators for their heads. A slot has expired only if more than a third say so by their heads, or have no ledger. A result that retains more needs a quorum's answers, or liars could hide an expiry, so with a third down the follower waits.

**Test.** `cursor_outlasts_a_halt_in_which_the_schedule_ends`, which fails without the fix. Its first version also had a case with one validator down. That was wrong: the ledger then continues, and the cursor does expire.

**Cost.** One more request to a quorum in each complete poll, only without a trusted head and for a cursor that is old by the local clock. With a third down and an ended schedule, a cursor that has really expired is reported only after the outage.
