# A chain confirmed blocks on a state of zeros

**Found by** an independent tester of the builder's tools. Block 1 panicked, block 2 imported its 4,104 zeros, and all three blocks were confirmed.

**Cause.** A documented default: the driver used a report's segments root, and never its results.

**Fix.** The driver checks the receipt that it is about to confirm, and stops with `SubmitError::ProgramFailed`, which has that receipt. Once the builder's own report or a guarantee shows the failure, no further descendant is issued or retried. The failed block stays in the journal, since it is certified. A builder continues at the next index, and its `parent` says whether to skip the block or to import its zeros.

**Cost.** `SubmitError` has a new variant. Descendants that were sent before the failure was known may still be certified, but are never confirmed.

| Option | Why it lost |
|---|---|
| Sending a child only after the parent's local run | Every block would wait for a refine, and a chain without the report check has no such run. |
| Failing as soon as any package of a block fails | A resumed journal can have a package on the failed parent's zeros. Its failure would stop the chain at a block whose real package succeeds. |
| Letting the failed index be replaced | Two certified blocks at one index are the fork that the journal prevents. |

**Tests.** `failed_program_stops_the_chain_which_can_continue_on_the_last_successful_block`, `no_descendant_of_a_failed_program_is_sent`, Python's `test_failed_program_stops_the_chain_and_raises_its_receipt`, and `chains/test_chain_continues_after_failed_program.py`.
