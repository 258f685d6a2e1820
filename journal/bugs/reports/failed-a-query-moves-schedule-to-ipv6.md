# A short failure of A queries moves the schedule to IPv6 permanently, and the network stops

**Kind:** outage after an ordinary fault. The fix of `addresses/test_dns_name_isolates_ipv6_validator.py` makes it permanent. **Promise:** a scheduled validator whose name does not resolve keeps its address (docs/cli.md, "network"), and the schedule continues after wrong addresses (docs/guarantees.md).

**Trigger:** validators listen on IPv4, which is the default after `network create`. The desired state has their DNS names, which also have AAAA records. For 15 s, the authority's name server answers A queries with SERVFAIL.

**Expected:** the validators keep their IPv4 addresses, or regain them once the name server answers.

**Got:** the authority signs the IPv6 addresses, and three horizons later has not corrected them. A new Python client reaches no validator. Existing connections hide the fault: in an earlier form of the script, `status` and `submit` still succeeded. After a restart of the validators, none of six becomes ready, and `submit` fails.

**Repeats:** 2 of 2. The control, in which AAAA queries fail too, passes.

**Cause:** `getaddrinfo` succeeds if either query does. `HostPort::select_address` (crates/protocol/src/address.rs) then falls back to the other IP version. `DesiredState::apply_lookups` (crates/client/src/authority/desired_state.rs) prefers the version of the last record, so every later lookup keeps IPv6. One failed query before a record is signed suffices for one validator, so such errors also accumulate.
