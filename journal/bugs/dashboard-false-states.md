# Four false states of the dashboard

An independent tester saw them in a browser on a devnet.

| Showed | Cause | Fix | Test |
|---|---|---|---|
| "No quorum", and then "Certified late", for an old package during a refill | Denials at any later time counted as a missed quorum. | The ledger decides a package below a quorum. Without a decision, denials count only until its slot is settled. | `repair.test.js`, `only_the_ledger_decides_an_old_package_with_few_holders` |
| "Expired" during a halt | The clock decided. | The ledger's `retained_start` decides. | `ledger.test.js` |
| "Healthy" after refusals, and a note about another core | The monitor compared the counters of a core's current guarantors between two surveys. A rotation or a closed page lost the baseline, and old counters never left the note. | Each validator reports the slot of its last refusal over CE 243, so the monitor keeps no state. The note covers the grid's slots. | `causes.test.js` |
| A backlog of 381 MB for a store of 155 MB | The mean length came from repair's lookups, which begin with the newest packages and repeat. | Up to 1,024 guarantees are read evenly from across the missing shards. | `missing_bytes_include_old_packages_that_are_smaller_than_the_newest` |
| A green Network tile beside 8 of 12 holders | The verdict ignored holders. | It is *Degraded* below a quorum of holders. | `repair.test.js` |

**Two tests expected false states,** and were replaced.

- `browser.test.js` expected "Guaranteed, quorum unknown" after a restart, for a package that the validator's ledger had certified. It now expects "Certified, timing unknown".
- `causes.test.js` expected an expiry while two failing disks halted the ledger. Now four disks fail, so that the package cannot be repaired, and they recover before the expiry.

**Cost.** CE 243 replaces CE 242 in a survey, so a page does not show the refusals of a guarantor that still runs 0.4.0. The estimate of the backlog takes at most 2% of one task's time, and reads nothing while no shard is missing.

**Unconfirmed.** The simulation test of the backlog also passes with the earlier estimate, because repair looks up all of its packages in one batch. It guards the new estimate, but does not reproduce the 381 MB, whose cause comes from reading the code.
