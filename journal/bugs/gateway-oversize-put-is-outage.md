# The gateway answered 503 to a put beyond its quota

Found by an independent tester of the connectors, with `connectors/gateway_oversize_put_is_outage`.

**How it showed.** An input that exceeded `bytes_per_slot` got 503 while `/ready` was 200.

**Cause.** Every outcome but `Rejected` was mapped to 503.

**Fix.** A refusal as `Oversize` gives 413, and one as `Unauthorized` gives 500. A false certified report stays 503: the network has then failed, and a batcher should fail over.

**Test.** `refusal_by_the_schedule_is_not_an_outage`.

**Cost.** None.
