# Another builder's flood refused a package that arrived two slots after its anchor

A comparison of `docs/guarantees.md` with that of 5c6e8ca found it, so it has no script. The promise of admission had gained the condition that a package arrives in its anchor slot or the next.

**Cause.** The `ReportBudget` released a reservation when its anchor stopped being recent. A rollup whose packages always arrive later had only the unreserved part, which a flood empties.

**Fix.** A reservation lasts one slot longer, and in that slot pays for any late package of its builder. Letting a recent one use it too failed `restart_does_not_renew_the_report_budget`, with 58 reports of 56. Giving a late package the previous slot's reservation was rejected, because the builder's next package may still need that one.

**Test.** `packages_that_arrive_three_slots_after_their_anchors_are_admitted_during_a_flood`. Three unit tests of `report_budget.rs` have the new counts.

**Cost.** The unreserved part has one package less per builder. With four builders and 10-slot rotations, it starts at 8 instead of 12, so one lead admits a burst of three instead of five until unused reservations are released. `bugs/late-reservation-refuses-packages.md` restores a burst of four.

## The other new conditions

- **At most four builders.** 5c6e8ca documented two packages per core and slot, and refused first packages from three builders on (`bugs/first-package-rate-limited.md`). Assurers' quotas allow no more than four in every slot, and the authority reports a core with more. So the condition states a limit that has risen.
- **With a third down, followers return only closed slots.** The builder guide of 5c6e8ca said of every package that it waits "while a third or more are down", and its followers returned nothing then. Each package is still returned once when a quorum is back. So that line states a gain (`bugs/follow-stops-with-third-down.md`).
