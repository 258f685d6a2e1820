# Stuck puts refuse Nitro's reads

A tester of the connectors read it, and a test confirmed it: with `--max-puts` reached, `recoverPayload` failed although `/get` worked.

**Cause.** The method is in the body, and every body took a permit of `--max-puts`.

**Fix.** A body of up to 260 KiB, which holds any L1 transaction, is read without one. A `store` takes its permit afterwards. hyper already buffers more than that for a connection's headers, so the bound on memory has the same order.

**Test.** `only_a_store_counts_towards_max_puts`.
