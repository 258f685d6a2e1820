# A failed A query moved the schedule to IPv6

An independent tester of retention found it, with `addresses/test_failed_a_query_moves_schedule_to_ipv6.py`. The validators listened on IPv4, and the network stopped at their next restart.

**Cause.** `getaddrinfo` succeeds if either of its queries does, and the authority fell back to the other IP version. Since the fix of `addresses/test_dns_name_isolates_ipv6_validator.py`, it then preferred that version for good.

**Fix.** A name without an address of its index's IP version counts as unresolved. A scheduled validator keeps its address, and a successor's edit waits. Announced names are unchanged, since they are resolved again while their validator is silent.

**Test.** `failed_query_for_the_scheduled_ip_version_moves_no_validator`.

**Cost.** A change of IP version needs a literal address for one record. That also corrects a schedule that has the wrong version already.
