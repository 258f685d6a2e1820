# One slow relay made idle guarantors refuse packages

An independent tester of the core found it with `admission/test_slow_relay_refuses_first_package.py`. With nine validators and `shard_relay = "always"`, 3 of 14 first packages were refused as `Overloaded`. The same delay slowed a refill to one shard in 4 s (`repair/test_slow_relay_stalls_refill.py`).

**Cause.** The fix in `bugs/overload-outlasts-outage.md` took the time of half of a guarantor's own relays for the network's load. With nine validators, that is one relay.

**Fix.** The time also ends when over half of all validators have assured, which the co-guarantors' relays can bring about.

**Test.** `one_slow_relay_is_no_overload`.

**Cost and limit.** No cost was seen. Slow relays for half of all rows still look like load.
