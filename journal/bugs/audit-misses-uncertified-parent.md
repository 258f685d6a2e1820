# An audit is sometimes incomplete for a parent that only its signers hold

A rerun of `imports/test_audit_blames_honest_guarantors.py` showed it: that script's first audit, which belongs to its set-up, was incomplete in two of four runs. On a busy host, 2 of 60 such audits were incomplete at 41d7599, and 3 of 60 at 7ffcbd2. Nobody is blamed, and the next audit usually passes.

**Cause, from reading.** A client's lookup ends once two thirds have denied the hash, which proves only that the parent is not certified.

**Fix.** The last poll of an audit's lookup waits for all validators, or for 900 ms. Other lookups still end at two thirds. The tests are `a_parent_that_only_its_slow_guarantors_hold_is_found_for_an_audit` and `imports/test_audit_misses_uncertified_parent.py`.
