# Leads from a test of confirmed records, the end marker and releases

An independent tester ran the binary of 7ca466c with six validators. The finds are in `checks/system/` (`test_all_running_times_lost`, `test_old_receipt_is_never_confirmed`, `test_online_verify_accepts_forgery_in_outage`, `test_refills_release_predecessor`).

## What held

- `schedule/test_confirmed_record_never_replaced.py`, `upgrade/test_first_upgraded_validator_loses_schedule.py` and `clocks/test_lost_running_times_outvote_jump.py` pass.
- After a replacement and a move of all validators, one bootstrap peer suffices for `verify`, `verify --online`, `submit`, and Python's verification and submission.
- After a replacement, `fetch file --receipt` works with R validators. That run used a development build of 9ce0261.

## Read, but not run

- Confirmation asks the last fetched record's validators, not the current ones. Once the first validators have left, a prefetched record with wrong or future addresses may fail a new client's submissions.
- While fewer than three validators are upgraded from 0.1.0, an RPC client that once fetches a record from its own validator may confirm no later record.
- A lookup reply that names an epoch without a record starts a search under `search_lock`, which waits for silent validators.
- `network create` does not check the end marker, so it may accept a file that the authority refuses.
- `keygen >>` after a revocation invalidates the file, which also blocks a later key rotation until the marker is moved.

## Changed tests

- `confirmed_record_is_kept_against_keys_that_leak_later` is less strict: it now retires the authority's key first. `confirmed_record_yields_to_the_current_authority_and_validators` asserts the opposite of its earlier case, and `docs/guarantees.md` was weakened to match.
- `file_that_is_being_rewritten_is_not_signed` and `prefix_is_not_signed_while_its_writer_pauses` are as strict. Their prefixes have the marker, so it masks neither the 3 s delay nor the detection of writers.
- `prepare_process`, `checks/bugs/harness.py` and `checks/blackbox/cluster.py` only add the marker. They no longer exercise files without it, which operators' existing files are.
