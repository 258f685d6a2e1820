# In an IPv6 network, a validator that announced a DNS name was cut off

An independent tester of field conditions found it, with `addresses/test_dns_name_isolates_ipv6_validator.py`, also with `--dual-stack`.

**Cause.** A validator with a name in `public_address` listened on IPv4 only. Of a name's addresses, IPv4 always won, so a new A record also made the authority sign other addresses.

**Fix.** A validator with `public_address` and no `listen_address` listens on both IP versions. Validators, Rust clients and the authority prefer the IP version that the schedule has for that validator. Python already tried a name's addresses in turn.

**Test.** `validator_that_announces_a_name_listens_on_ipv6`, `name_resolves_to_the_ip_version_of_the_schedule` and `address_record_of_another_ip_version_moves_no_validator`.

**Cost and limits.** Such a validator's UDP port is now open on IPv6 too. Rust dials one address of a name, so a record that points nowhere can still hide a validator. `network create` has no schedule yet, and prefers IPv4.
