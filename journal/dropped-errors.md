# Errors that turned into answers

Many bugs had one cause: a failed or late request became `false`, `null`, an empty list or exit status 0. A developer therefore reviewed every place in the clients and connectors that drops an error, at commit 41190ab.

## Method

Rust lines were found with this pattern, and each was followed to what its caller reports. A second search covered `_ =`, `or_else`, `map_err(drop)`, `matches!`, `err()` and `exists()`.

```text
\.ok\(\)|unwrap_or|is_ok_and|is_err_and|is_ok\(\)|is_err\(\)|let Ok|Some\(Ok|flatten\(\)|Err\(_|
let _ =|Result::ok|map_or|if let Err|Err\(error\) =>|timeout(_at)?\(
```

Many matches are defaults of an `Option` or assertions in tests, and were judged by their line alone. In Python, every function with `except`, `suppress`, `return_exceptions`, `exception()` or `asyncio.wait` was read whole.

| Code | Matching lines | Fixed |
|---|---|---|
| Rust client, with the authority | 184 | 3 |
| CLI, with the gateway | 85 | 1 |
| RPC, with the dashboard | 71 | 2 |
| Python | 87 | 0 |

The 17 lines in the Rust client's `follow/` were being rewritten, and were not followed to their callers. The `recovery` crate was read only where the client's matches led to it.

## Fixed

| Dropped | Became | Now | Test |
|---|---|---|---|
| Too few validators confirm the time | RPC's `available` and a receipt, for a remembered package whose retention had ended | An error | `expired_package_is_not_available_while_too_few_validators_confirm_the_time` |
| An existing output file is unreadable | "Not a key file", so a key was replaced | An error | `output_never_replaces_an_unreadable_key_file` |
| A validator's custody request fails | It counted in `assuring_count`, and not in `incomplete_validators` | The reverse | `validator_whose_custody_status_fails_does_not_count_as_assuring` |
| No guarantor reports its queue | The core was absent from `overloaded_cores` | It has `null` counts | `queue_that_no_guarantor_reports_is_unknown` |
| Validators answer `NotSynced` | The gateway's "0 validators answered", with three up | `TooFewSynced` | `failed_quorum_check_does_not_call_unsynced_validators_silent` |
| The ticket pool cannot be opened | The dashboard's "lottery is not open" | The text names both causes | None, since only text changed |

An independent tester of the interfaces had suspected the second and seen the fifth, and one of handovers had suspected the third. The cost is that a write-only output file is refused, and that a validator of 0.1.0, which has no custody request, does not count as assuring.

## Why the others are safe

| Kind | Example | Reason |
|---|---|---|
| A vote that is missing | `fetch_pages`, `is_denied_by`, `poll_pooled` | Only answers count towards a threshold, and too few give an error. |
| A failed proof of a final result | `check_signable`, `search_seals`, `_check_exclusion` | The outcome stays unknown, and is retried or reported as that. |
| A failed check of expiry before a read | `skip_expired_anchors` | The read is tried, and fails by itself. |
| A documented `null` | `builder`, `imports`, `is_certified`, `is_valid`, `fewest_holders` | It differs from every definite value. |
| A choice of peer, address or delay | `dial_validator`, `probe_group` | It changes only how long the call takes. |
| Logs and cleanup | `print_progress` | No result depends on them. |

One borderline case was left: when a successor denies a shard and its predecessor is silent, the index counts as denying it. For `is_certified: false` on a certified package, more than a third of the indices must be in that state or faulty, which is beyond promise 2.
