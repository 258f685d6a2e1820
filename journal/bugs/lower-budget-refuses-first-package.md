# A lowered budget refused rollups' first packages

**Found by** an independent tester of the data path: with `bytes_per_slot = 200000`, 30 to 38 of 80 first packages of four rollups were `RateLimited`. A review had predicted the same for `packages_per_slot = 1` beside a flood.

**Cause.** A reservation was half a slot, which covers the largest package only by default. With a lower budget a package costs up to a whole slot, and the rest came from the unreserved part.

**Two statements contradicted each other.** Four first packages that each fill the budget are four times the budget in every slot, while assurers stored three times the budget, plus 12 slots per rotation. With rotations above 12 slots, no rule at the guarantors can satisfy both. The promise to rollups was kept, because the manual already tells the operator to size disks for those packages.

**Fix.** On a core with at most four builders, a reservation is the cost of the largest package that the budget admits. The group's quota grows by just enough that two thirds of it cover these reservations and the same unreserved part as before.

| Builders | Largest package | Quota of a rotation of 10 slots, in slots |
|---|---|---|
| Any | Up to half a slot, as by default | 42, unchanged |
| 1, 2, or more than 4 | Up to a whole slot | 42, unchanged |
| 3 | A whole slot | 60 |
| 4 | A whole slot | 78 |

**Cost.** In the last two rows, a faulty group can store 4.5 and 6 times the budget per slot, and not 3. Assurers of 0.4.0 keep 42, so during an upgrade such a core can have packages at the end of a rotation that get their receipts only from the next group. That needs more than 42 slots of packages, of which the old guarantors admitted 28.

| Option | Why it lost |
|---|---|
| Refusing a package above half the budget as `Oversize` | It breaks the documented size limit, and does nothing for `packages_per_slot = 1`. |
| Letting each guarantor use the whole quota for first packages | It fits only short rotations and punctual packages, and a builder could then push an honest group beyond its quota. |

**Tests.** `first_packages_are_admitted_if_the_budget_is_one_package`, `first_packages_are_admitted_if_each_takes_nearly_all_of_bytes_per_slot` and `admission/test_lower_budget_refuses_first_package.py`.
