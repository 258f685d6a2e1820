# A live follower takes a later package for an earlier exporter

- **Kind:** a wrong order, without any fault. The fix of `follow/test_follow_order_with_two_expired_states.py` is incomplete.
- **Promise:** within a slot, a builder's package follows those that it imports from (docs/builder-guide.md).
- **Trigger:** an earlier slot has exported state Z. Three packages of one slot each import the previous state by root, and export A, Z and A. Each is submitted after the previous receipt. A follower lists the first two in one poll, and the third is stored before the follower has ordered them.

**Got:** in two runs of 24 chains, `follow` returned the second package before both exporters of A 10 and 6 times, and Python 9 and 6 times. If the third exports another state, neither did.

**Cause:** `is_exported_earlier` in crates/client/src/follow/order.rs and `_is_exported_earlier` in python/src/coreguard/order.py accept any surveyed position up to the importer's slot that is not pending. That includes a package which the follower has not returned yet. A position that the cursor selects should count only once it is finished.

**Elsewhere:** `subscribePackages` uses the Rust follower. By the code, a third package that stays uncertified has the same effect without a race.
