# A new follower expired during an outage

Found by an independent tester of the followers, with `follow/test_new_follower_expires_in_outage.py`. With a third down, it returned every retained package, and then ended with `ExpiredCursor`.

**Cause.** Without a quorum the boundary stays, so the cursor expired with the oldest package that it had returned.

**Fix.** Until its cursor advances, a follower remembers up to which settled slot two thirds have listed everything and no package waits. The expiry of earlier slots is no error.

**Test.** `new_follower_outlasts_the_expiry_of_what_it_has_returned_in_an_outage`, in both clients.

**Cost and limits.** The cursor does not record that slot. If such a follower is stopped before a quorum returns, its cursor still expires with its oldest package.
