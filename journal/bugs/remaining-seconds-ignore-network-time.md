# `schedule_remaining_seconds` ignored the network's time

An independent tester of the operator's procedures found it, with `status/test_remaining_seconds_ignore_network_time.py`. It was 7,199 when signing stopped, on a network that was two hours ahead of its wall clocks.

**Cause.** It subtracted the wall clock.

**Fix.** The metric, the dashboard and its events use the validator's clock. The authority's metric adds its own offset.

**Test.** `remaining_time_of_the_schedule_follows_the_validators_clock`. No test covers the authority's metric.

**Cost and limits.** None.
