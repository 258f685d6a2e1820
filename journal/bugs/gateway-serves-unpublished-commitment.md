# The gateway served a commitment that no input has

Found by an independent tester of the clients, with `gateway/test_gateway_serves_unpublished_commitment.py`. A commitment with one input's root, and the length and hash of its prefix, got 200.

**Cause.** A get compared only the hash of the truncated segments.

**Fix.** It also computes the segments root of the bytes that it returns.

**Test.** `any_gateway_reads_an_input_and_only_absent_ones_are_not_found`.

**Cost and limits.** One more hash of each input that is read.
