# The new `status` calls a healthy network of 0.1.0 down

- **Kind:** a wrong answer to the operator, in plain use.
- **Promise:** step 1 of the [rolling upgrade](../../../docs/operator-guide.md#rolling-upgrade) says "Run `status` with the new binary", and [`status`](../../../docs/cli.md#status) fails only if no validator answers.
- **Trigger:** six validators run e1ce96c, and their first record has ended. The script needs `PREVIOUS_RELEASES`.

**Got:** "no validator answered". After one upgrade, `has_quorum` is false and `assuring_count` is 1, while all six are ready and a package gets a receipt. In one further run, `has_quorum` stayed false until five were upgraded.

**Repeats:** two of two runs at 95cd0dd. The control, with 6912f48, passed once.

**Cause, from reading:** `search_new_records` in crates/client/src/discovery.rs counts a refusal of CE 233 as no answer. `NetworkStatus::count_assuring` in crates/client/src/status.rs omits a validator that gives no custody status. The guide does not limit step 1 to the releases that serve both.
