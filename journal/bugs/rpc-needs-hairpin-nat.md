# Behind a NAT without hairpinning, RPC counted its own validator as down

An independent tester of field conditions found it, with `rpc/test_rpc_needs_hairpin_nat.py`. With one other validator of six down, `coreguard_receipt` got four assurances.

**Cause.** The RPC server's client dialed its own validator at the public address.

**Fix.** The client pins that key to the node's listening address, or to `127.0.0.1` for a wildcard. A pin takes precedence over the schedule and over announcements.

**Test.** `server_reaches_its_own_validator_behind_a_nat_without_hairpinning`.

**Limit.** Two validators behind the same such NAT still cannot reach each other.
