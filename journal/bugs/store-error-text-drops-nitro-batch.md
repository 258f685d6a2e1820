# An archive's error body makes Nitro treat a valid batch as empty

An independent tester of the connectors found it (A12), with a store that answered 502 and "certificate validation failed".

**Cause.** The gateway quoted the store's body. At Nitro's commit b72783f, `IsCertificateValidationError` in `daprovider/reader.go` searches the whole error for that text, and `daclient.go` does so for the texts of a fallback and of a large message.

**Fix.** A `Failure` has its own message, and an external cause of at most 2,048 characters that only the log gets. Errors of the store and of the L1 node use it. A transport's error can still quote a peer's reason for closing a connection. No path from there to a reply was found, but the Nitro handler also replaces any message that has one of the three texts, so only the status selects them.

**Cost.** An operator reads the store's answer in the gateway's log, and not in the node's.

**Tests.** `text_of_an_archive_reaches_no_reply`, `only_the_status_selects_a_text_that_nitro_matches`, and `gateway/test_store_error_text_drops_nitro_batch.py`.
