Status: open

# A successor denies a package of its predecessor's last slots

It was found by reading, during the fix of [another bug](bug-liars-make-successors-deny-package.md), and has no script. In the simulation, `list` omits a package whose assurers are a replaced validator, two liars and two silent validators.

**Cause.** Clients ask only current keys. A successor that missed the report answers for its index before it has closed the slot, which is when it reads its predecessor's list.

**Test.** `successor_does_not_deny_a_package_of_a_slot_that_it_has_not_closed` is the expected failure.
