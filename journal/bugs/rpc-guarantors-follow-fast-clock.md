# `coreguard_guarantors` followed a clock that was ahead

An independent tester of the schedule's fixes found it with `rpc/test_rpc_guarantors_follow_fast_clock.py`. Without `slot`, it named the guarantors of an hour later.

**Cause.** The default was the slot of the validator's own clock.

**Fix.** It is the slot of `Node::get_client_time`, at which the server also submits.

**Test.** The RPC server's `validator_whose_clock_is_ahead_submits_at_the_networks_time`.

**Cost.** None.
