# A retry after 503 certified a second package

Found by an independent tester of the connectors, with `connectors/gateway_retry_signs_second_package`.

**How it showed.** Two of six validators were paused, and one input got packages in slots 2 and 3.

**Cause.** A failed quorum check cancelled the submission, so the retry had none to join.

**Fix.** The check ends only the request. Since submissions then keep their permits in an outage, a put beyond `--max-puts` gets 503 and not 429 while there is no quorum.

**Test.** `retry_after_an_outage_joins_its_submission`.

**Cost.** An input stays in memory until its timeout, and can be certified after its batcher has failed over.
