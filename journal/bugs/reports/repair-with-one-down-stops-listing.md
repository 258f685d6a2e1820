# The repair of different records leaves `list` and `follow` broken while one validator is down

**Promise.** "Different records" in `docs/operator-guide.md` repairs an even split, and reads continue with a third of the validators down (`docs/guarantees.md`).

**Trigger.** As in `listing/test_repaired_split_stops_listing.py`, but one validator of the kept side stops before the repair.

**Seen.** In two of two runs, new packages got receipts, but `list` failed on both cores and `follow` did not return them. `list` recovered once the sixth validator started. Without submissions during the split, the same outage passes.

**Cause, from reading.** `withdraw_invalid` in `crates/node/src/custody/revalidation.rs` needs more than a third of the validators to state that they lack the report. Only two of six can, so the dropped side keeps listing reports that nobody can verify. A lower threshold would worsen `certified_package_is_withdrawn`.
