# A new follower skipped packages that a clock jump had overtaken

It was a known issue, left by `bug-overtaken-data-not-copied.md`, and has no script. A new follower started after those packages without an error. A saved cursor failed as expired, although validators stored everything after it.

**Cause.** Both followers counted retention by slots alone.

**Fix.** If an open slot of the cursor has expired, the follower polls the [running times](bug-status-omits-overtaken-predecessor.md). It [lists](bug-overtaken-data-not-listed.md) the overtaken slots and counts their holders as usual. It polls again before its boundary passes slots that looked empty, because deletion may have emptied them. The cursor's format is unchanged.

**Tests.** `new_follower_returns_overtaken_packages_and_resumes_until_their_deletion`, `followers_return_an_overtaken_package_once_a_quorum_is_back` and Python's `test_packages_that_the_floors_have_overtaken_are_followed` fail without the fix. `test_report_that_expires_long_after_its_last_denial_is_an_error` mocked only the floors, which now means a jump, so it also mocks the running time.

**Cost.** Without a jump, one CE 228 poll whenever an open slot has expired, as at the start of a new follower. An outage of the whole network looks like a jump, so followers then also return stored packages whose `retention_end_slot` has passed.

**Open.** Validators keep no earlier counts for expired slots (CE 243), so an overtaken package waits for a quorum of holders. Until then, a new follower may return later packages first, and it misses those that are deleted before a quorum returns. The expected failure is `overtaken_package_is_followed_without_a_quorum`.
