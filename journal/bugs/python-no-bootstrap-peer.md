# Python could not reach a network whose first validators had all moved or left

An independent tester of the connectors found it, with `addresses/test_python_no_bootstrap_peer.py`. The error spoke of too few holders, although no validator had answered.

**Cause.** The client asked only its last known roster for records and announcements.

**Fix.** `Client(network, bootstrap_peers=[...])` asks those peers first for records, and always for announcements. It also dials them at their given address if the known one is silent. `find_guarantee` says when no validator answered.

**Test.** `test_a_bootstrap_peer_suffices_after_all_validators_have_moved` and `test_a_malformed_bootstrap_peer_is_refused`.

**Cost.** A dead bootstrap peer delays a request for records by 0.5 s, and one for announcements by 1.5 s.
