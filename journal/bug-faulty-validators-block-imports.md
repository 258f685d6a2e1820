# Five faulty validators blocked large imports

An independent tester of the transport found it, with `transport/faulty_validators_block_imports`. A package with 1,000 imports got no receipt in 60 s.

**Cause.** Their unread replies filled the import lane, and other requests were refused at once.

**Fix.** A request for shards waits for memory, and evicts slow holders that are over 1 s old.

**Test.** Only the script.

**Cost and limits.** CE 148 and 231 are still refused while their lane is full. An importer then uses shards.
