# Eight slow readers blocked all large reads

An independent tester of the transport found it, with `transport/test_slow_readers_block_reads.py`. Another client was refused for two minutes.

**Cause.** Eight keys filled the lane's memory, which repair also used, and nothing was evicted.

**Fix.** Clients and validators have separate budgets. A client that has waited for 5 s evicts the holders that are furthest behind sending their reservation in 30 s.

**Test.** `slow_readers_block_neither_repair_nor_another_reader`.

**Cost and limits.** Replies may use 128 MiB more. Waiters are served in order, so by calculation a sustained queue of about 80 of the largest requests still makes others time out.
