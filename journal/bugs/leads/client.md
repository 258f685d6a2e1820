# Leads in the clients that did not reproduce

All runs used unchanged processes of commit 5c6e8ca. The leads that reproduced are in `checks/system/` (`test_follow_order_with_equal_roots`, `test_gateway_serves_unpublished_commitment`, `test_list_omits_recent_package`, `test_python_accepts_retired_key`, `test_python_import_index_wraps`, `test_python_oversize_outcome_unknown`, `test_rpc_status_subscription_ends_in_outage`, `test_slow_clock_asks_replaced_validators`, `test_slow_clock_expires_new_cursor`).

| Lead | What was tried | Result |
|---|---|---|
| Python mishandles import indices from 3,072 to 32,767 | Both bounds, through Python and JSON-RPC | Rejected. Only 32,768 and higher wrap. |
| Python's report check disagrees with honest guarantors | Empty data, 16 items, wrong export counts, too little gas, a payload, a service, a prerequisite, 3,072 imports | No mismatch |
| `submitWorkPackage` succeeds with a wrong extrinsic or core | One call each, then the correct package | Both failed with outcome `unknown`, and the package was then certified |
| A short timeout around `anext` starves Python's follower | Timeouts of 0.1 to 1 s for 6 s, one validator down | It advanced: 21 packages, except 9 at 0.2 s |
| An idle core's JSON-RPC cursor expires | Resumed after 90 idle slots, with a retention of 60 | No error. The cursor was the first of a young network and had probably not advanced, so this is inconclusive. |
| A package stays undecided after orderly replacements | Two 150 s load runs with replacements and full restarts, one with 10-slot epochs and the seed of the first sighting | Every checked work ended |
| A gateway answers 503 after validators return, or a running Python follower raises `ExpiredCursorError` | Six 150 s load runs, with a shortest retention of 100 slots | Neither occurred. The checker allows 6 s after a fault for puts, and the follower's case had a retention of 12 slots. |

Reproduced once, without a script:

- `follow --cursor X` truncates an existing `X.lock`, even a key file (`CursorFile::open`).
- 300 concurrent `find_guarantee` calls of one Python client all failed on three busy CPUs, while 100 succeeded.

Not tried: the order of Python's live polls with one lister, the leads on fallback cores, output file modes, bind-mounted outputs, and cursors of 341 cores.
