# Five faulty validators blocked large imports

An independent tester of the transport found it, with `imports/test_faulty_validators_block_imports.py`. A package with 1,000 imports got no receipt in 60 s.

**Cause.** Their unread replies filled the import lane, and other requests were refused at once.

**Fix.** A request for shards waits for memory, and evicts slow holders that are over 1 s old. The first form compared a holder's total progress with its age. The test then waited 2.8 s, because the bytes that the transport takes at once counted for the following seconds, and a peer that read all but the end would have been safe for 30 s. A burst now protects a holder for at most 1 s.

**Test.** `slow_validators_do_not_block_the_imports_of_another` and `steady_progress_protects_a_holder_but_an_earlier_burst_does_not`.

**Cost and limits.** CE 148 and 231 are still refused while their lane is full. An importer then uses shards.
