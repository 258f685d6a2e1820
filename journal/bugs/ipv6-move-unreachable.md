# No Rust client reached a network that had moved to IPv6

An independent tester reproduced it with `addresses/test_ipv6_move_unreachable.py`. Every command failed, including the authority, whose schedule would then have ended.

**Cause.** A client chose its socket's IP version from `network.json`, which never changes.

**Fix.** Clients bind a dual-stack socket. Only a kernel that refuses the address family gives an IPv4 socket. No test covers that branch, since it needs such a kernel.

**Test.** `network_that_was_created_on_ipv4_is_reached_after_a_move_to_ipv6`.

**Not changed.** The first send rate still comes from `network.json`. It is wrong only for a network that was created on loopback and then left its host, and it adapts.
