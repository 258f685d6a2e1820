# A production network accepted the keys of `devnet`

An independent tester of the operator's procedures found it, with `authority/test_development_keys_accepted.py`. The authority signed a well-known key as a validator and as the next authority.

**Cause.** Only a process's own seed was checked.

**Fix.** Outside a development network, a desired state may not name the key of a development validator or authority. `show-key --next-authority` refuses every well-known seed.

**Test.** `development_keys_are_refused_outside_a_development_network`.

**Cost and limits.** The authority derives 1,024 keys once. A public key of the other 2^32 trivial seeds is not recognized, but a validator refuses to start with one.
