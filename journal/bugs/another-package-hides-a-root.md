# Another package with the same segments root hid certified data

An independent tester of the core found three cases, before any release had them. They came with the fix that made reads check certification, which examined one package of a root and then read only that one.

| The other package | How it showed | Fix | Test that fails without it |
|---|---|---|---|
| Is a certified false report | `fetchSegments` gave `InvalidEncoding` (`rpc/test_repeated_root_disables_rpc_read.py`). | Once one package of the root is durable, `fetch_durable_segments` reads from any, since the root verifies the data. | `certified_reports_with_its_segments_root_do_not_hide_a_package` |
| Has expired | `fetchSegments` called a package with a receipt expired, in an outage (`rpc/test_expired_copy_hides_root_from_rpc.py`). | An expired guarantee counts only if no retained one is found. | `expired_package_does_not_hide_an_undecided_one_with_its_root` |
| Was dropped | `fetch --segments-root` said "not certified". | Before it refuses, it looks for a durable package of that root. | Only `reads/test_dropped_copy_makes_fetch_refuse_root.py` |

**Cost.** `fetchSegments` does a second lookup.

**Not changed.** `find_certified_guarantee` of a root returns the newest certified report, which colluders can have falsified. Reading with `fetch_segments_by_key` is not affected.
