# Queued puts expired, and got 503 before their timeout

Found by an independent tester of the connectors, with `connectors/gateway_expired_puts_block_backlog`.

**How it showed.** Of a burst of 32 puts under a quota, ten got 503 after 31 s, and the core was idle while they waited.

**Cause.** A burst was anchored in one slot. Puts that were still refused at the end of the signing window waited for `Expired`, which became 503.

**Fix.** A put without a guarantee is anchored again one slot after its window, and after `Expired`, until its timeout. It keeps its position in the backlog.

**Test.** `puts_that_wait_beyond_their_signing_window_are_anchored_again`.

**Cost.** If the gateway missed a guarantee, the input is stored twice, under one commitment.
