# The gateway refuses batches of the size that it announces

An independent tester of the connectors found it (D16). After "message too large", Nitro asks for the limit and builds the batch again (`arbnode/batch_poster.go`, `OffchainLabs/nitro` at b72783f5a8), so it looped.

**Cause.** `Cores::get_limits` treated the core's `bytes_per_slot` like a quota. The core also charges R times the report and 4 KiB, and a transposed bundle has R times the package's length.

**Fix.** The limit asks `CoreBudget::get_charged_len`, with 1,200 bytes for the report and the package together. Shared packages use the same limit. If nothing fits, it is now 0 instead of 1. Nitro reports that as an invalid size, where 1 made it loop.

**Cost.** With a small budget, the limit is some hundred bytes times R below what would fit.

**Tests.** `input_of_the_announced_length_fits_the_budget_of_the_core`, which also checks the 1,200 bytes against a real package (my first guess of 1,024 was below its 1,065), and `gateway/test_max_message_size_exceeds_budget.py`.
