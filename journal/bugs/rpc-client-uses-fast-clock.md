# The RPC server's client ignored the validator's time and link rate

It was found by reading the code. A validator whose clock was ahead could not submit through its RPC port, and every upload started at 500 Mbit/s whatever `link_mbit` was.

**Cause.** The embedded client had the default configuration, with the system clock. A client corrects a clock that is behind, but not one that is ahead.

**Fix.** It has the validator's `link_mbit`, and the time that peers last agreed with. If they have disagreed since the start, it begins at the validator's floor and advances to the network's time as any slow client does.

**Test.** `validator_whose_clock_is_ahead_submits_at_the_networks_time` and `client_has_the_time_and_link_rate_of_the_node`.

**Cost.** On a loopback network other than a devnet, uploads start at `link_mbit` instead of 10 Gbit/s.
