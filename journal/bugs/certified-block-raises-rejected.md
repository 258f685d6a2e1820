# Python raised `RejectedError` for a certified block

**Found by** an independent tester of the builder's tools. A chain's block 0 imported a missing segment. Block 1 was certified, and awaiting it raised `RejectedError`, after which the manual allows publishing it again.

**Cause.** `ChainError::Failed` names the block at which the chain stopped. The conversion to Python dropped that index, so every later block raised an ancestor's exception as its own, also `ReportMismatchError`.

**Fix.** The native module passes the index, and `chain.py` compares it with the caller's block. Only the failed block raises the original exception. A later one raises `OutcomeUnknownError`, whose `cause` is the original. So does `submit_block` on a stopped chain, because an earlier process may have sent that index. Each exception has `block_index`.

Rust keeps its variant. It already names the block that its error describes, and its documented users read the index to resume from it.

**Cost.** A descendant by package hash of a rejected block is replaceable, but raises `OutcomeUnknownError` too. The journal decides that case exactly.

**Tests.** `test_only_the_rejected_block_raises_rejected_error` in `python/tests`, and `chains/test_certified_block_raises_rejected.py`.
