# A successor denied a package of its predecessor's last slots

It was found by reading, during the fix of [another bug](liars-make-successors-deny-package.md), and has no script. In the simulation, `list` omitted a package whose assurers are a replaced validator, two liars and two silent validators.

**Cause.** Clients ask only current keys. A successor that missed the report answered for its index before it had closed the slot, which is when it reads its predecessor's list.

**Fix.** Until it has closed its predecessor's slots, a successor tells clients that they are not sealed (CE 214) and not synced (CE 208), and calls no key unknown (CE 205). Validators get the old answers, since they ask the predecessor too.

**Cost.** For those answers, a successor counts as down until the slots have settled and its next round has run. Rounds are 127 slots apart on average at 1,023 validators, and 4 at six. `successor_counts_for_a_listing_just_after_its_takeover` shows that as an expected failure.

**Test.** `successor_does_not_deny_a_package_of_a_slot_that_it_has_not_closed` fails without the fix.
