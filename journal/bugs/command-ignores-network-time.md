# `tickets --epoch` rejected the network's next epoch

An independent tester of the ticket lottery found it, with `tickets/test_command_ignores_network_time.py`. The network kept an offset of two epochs, and the command refused the epoch that plain `tickets` showed.

**Cause.** The command read the client's clock without synchronizing it, also to select the roster.

**Fix.** It calls `Client::sync_clock` first. The RPC method asks its own node, and was right.

**Test.** `epoch_option_follows_a_network_that_is_ahead_of_the_local_clock`.

**Cost.** The command usually takes one more round trip.
