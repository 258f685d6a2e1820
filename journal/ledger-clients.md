# Listings, followers and `Expired` by the ledger

## The problem

Each client tallied the validators' unsigned seals to decide what a slot contains. That took a request to every validator, and a quorum of answers. With a third down, a follower could not move its boundary, stopped after 4,096 packages, and could not confirm a recent one. The gateway then answered 503.

## The design

A closed slot is read from proven events, and an open one from two thirds of the listings. A report is certified by an event or by a quorum of holders. `decisions.rs` is the only reader of events, and `holders.rs` the only counter of holders.

| Question | Options | Choice |
|---|---|---|
| Where does a follower resume in the events? | An event index in the cursor, or a search by slot | By slot. The cursor's format stays, and a cursor of 0.3.0 has no index. Each poll reads the last 20 slots' events again. |
| What does a client do without a head? | Fail, or treat every slot as open | Open. Clients are upgraded first, so they meet networks without a ledger. The same path serves a schedule that may have ended, and events that all validators lack. |
| When has a cursor expired? | Whenever its boundary has, or only if an event was missed | When its boundary has, unless the running follower has listed those slots. The first alone ends every follower if retention is shorter than a slot's closure. The second would change the documented error. |
| What if a pending entry expires? | Drop it, or fail with `next_cursor` | Fail. A receipt's package can stay pending if its group exceeds the quota. |
| Is a denial of a shard a "no"? | Always, or only before the slot is settled | Only before. Rule *Assure* makes the holders of a pending entry answer false afterwards, even if it has a receipt. |
| Does an old head prove that a package is retained? | Always, or only after two thirds have no later one | The latter. Two of six validators may be cut off from a ledger that continues, and an RPC test showed them calling an expired package available. |

## After the schedule's end

With one validator down, a listing still fails as possibly incomplete. The ledger does not help: five retired keys of six can sign a head which says that the schedule has ended. To a new client that is the same network as one whose schedule has ended with the sixth down (`bugs/schedule-end-stops-listing.md`). Trusting that head would lower the promise from "one honest validator of an ended record" to "two thirds". So this is now a stated limit, and not a known issue.

## The order

**The trace** of repeated roots stops after 128 keys and sets `is_order_uncertain`. A timeout would give followers different orders. Keys with equally wide paths are surveyed 16 at a time.

**Unflagged guesses.** An importer by root was not compared with later slots or with other builders' uncertified packages. Both now set the flag.

- Wrong guess: that an exporter's guarantee slot is at most its importer's. That slot is the start of the assignment, and not the time of the signature.
- Fetching every importer would be exact. But only the holder of shard 0 serves an old package's header, so with that validator down each importer costs its whole bundle.
- Chosen: an importer is fetched if its slot is unsettled, if the other package is uncertified, or if the ledger certified the other one first. An ordinary chain meets none of these in its history. What stays unflagged is a late follower's import from a package that has a later slot and was also certified later.

## Changed tests

| Test | Change |
|---|---|
| `settled_package_is_returned_once_a_quorum_confirms_it_again`, `package_that_expires_unconfirmed_is_an_error`, `package_that_is_certified_and_expires_during_a_pause_is_an_error` | They made validators deny shards to clients, which an event now overrides. `follow_decisions.rs` has each with an entry that is really pending. |
| `cursor_drops_the_reports_of_liars_once_a_quorum_has_excluded_them`, `waiting_package_expires_silently_only_if_its_shards_are_denied` | A liar can no longer add to a cursor. Replaced by `cursor_loses_a_pending_package_once_it_is_dropped_…` and `cursor_of_an_earlier_release_…`, which has an invented position. |
| `live_package_does_not_pass_older_ones_while_no_slot_closes` | It falsified seals. Replaced by `followers_and_listings_continue_in_order_while_no_slot_closes`. |
| `invented_report_does_not_end_…`, `report_of_another_core_does_not_end_…`, `expiring_package_is_not_skipped_…`, `empty_listings_of_a_third_…` | The false or missing replies are listings, lookups and ledger reads in place of seals. |
| `overtaken_package_is_listed` | It bounds the listing's duration, in place of the ranges of a deleted call. |
| The three system tests of invented reports | The liar lists the report over CE 208, and two resume from a cursor that has it. Their faults halt the ledger, so they now also wait until the slot has expired. |
| `follow/test_failed_lookup_skips_waiting_package.py` | It writes the cursor itself, since a pause of the validators no longer makes a certified package wait in one. |
| `listing/test_schedule_end_stops_listing.py` | Python's packages come from `IncompleteListingError`, as the CLI's always came with an exit status of 1. It requires that both say so. |
| `lost_disks_lower_the_holder_count` | It blocks repair, which now restores the shards although one validator is down. |
| `waiting_builder_has_its_slot_closed_early` | Only renamed, since no request closes a slot. |
| Python's `test_receipt_of_a_successor_needs_confirmed_records` | It waits for the first block, before which the authority defers a replacement. |
| The black box | Mocks falsify CE 226 in place of CE 214 and 215. The upgrade changes the clients first. |

## What stays open

`outcomes/test_undecided_with_one_validator_down.py` still fails. Two of six hold the report, three deny it and one is silent, so it has too few holders for a repair and too few denials for a drop. The same split exists at any size, and `bugs/undecided-with-one-validator-down.md` shows that either decision is wrong in some history.

- `bundles::each_guarantor_fetches_a_third_of_the_imports` fails on one of its seven seeds, in which the second guarantor repeats a stripe. `ledger.md` records that dependence on the seed from before the switch. The cause is not known.
- The changelog has "Upgrading from 0.3.0", so `version_differs_from_each_release_with_upgrade_steps` fails until the version is raised.
- Until the ledger has closed an upgraded network's history, a follower's cursor grows with each package. A new follower there that restarts after its first package has expired gets `ExpiredCursor`.
- The events of an upgrade's backlog all follow its slots, so the first page of a listing reads them from the start. Later pages [continue that scan](switch-checks.md#follow-against-7ca1b54f).
- `network authority --once` before the first block defers a replacement, and still signs its whole horizon.
- In one run of the black box's upgrade, at a load average of 380, a submission of 0.3.0's Python client was never certified and waited until it was killed. Such a client cannot reach `Expired`. The next run passed.
- Leads 3 to 6 of `bugs/review-of-clients-leads.md` remain.

These never ran:

- Any run at full count.
- The new tests of the order's flag and the trace's limit, without their fixes.
- The black box's profiles other than `disks`, `upgrade` and `liars`.
- `listing/test_python_omits_expiring_package.py`, which needs 51 validators, and the upgrade variant of `follow/test_expired_cursor_skips_packages.py`.
