# Python listed nothing on an old network with a third down

Found by an independent tester of the clients' recorded histories, with `listing/test_python_list_needs_quorum.py`. `list_packages` raised "4 validators answer, expected 5".

**Cause.** Proof of the first retained slot needed a quorum of floors.

**Fix.** As in Rust, more than a third suffice if they have reached the local slot.

**Test.** `test_network_older_than_its_retention_is_listed_with_a_third_down`.

**Cost and limits.** None.
