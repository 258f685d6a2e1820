# Python omitted a certified package in its last eight slots

An independent tester of listings and followers found it, with `listing/test_python_omits_expiring_package.py`. With 16 of 51 validators that lacked a package, `list_packages` returned an empty list. A resumed follower had the same mistake, which mocks reproduce.

**Cause.** Both read no seals of the slots that expire within eight slots, but gave `Listing` only the end of the sealed slots. It took the pages of 16 validators for all earlier ones, synced or not.

**Fix.** `Listing.fetch_batches` takes the range whose seals were read, and needs synced pages of two thirds on both sides of it. `list_packages` first tries the seals of the expiring slots too, as Rust does, because one unsure report of any core makes a page unsynced (`listing/test_unsure_report_stops_python_listing.py`). The follower [does so too](unsure-report-ends-python-follower.md).

**A third of liars.** Two thirds share more than a third with a certificate's quorum, so one honest lister has the report. Liars who withhold seals cause at most one more poll of seals and one of pages.

**Rust** does not have it. `list_sealed` starts at the first retained slot, and pages of two thirds cover whatever it leaves. `run_complete_poll` requires the lists of two thirds for an expiring slot.

**Tests.** python/tests/test_expiring_slots.py, with mock validators and a manual clock.

**Cost and limits.** Without the seals of the last eight slots, a client asks two thirds for pages, not 16 validators. If an unsure report makes those unsynced, `list_packages` raises `UnavailableError`, and a follower retries until the slot expires. A new follower still asks 16 for the slots that expire while it starts: as in Rust, it has no claim to them, and a separate first batch would end its start too early.
