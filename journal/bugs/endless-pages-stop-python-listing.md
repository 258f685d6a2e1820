# Invented pages kept a Python listing from ending

An independent tester of lying validators found it, with `listing/test_endless_pages_stop_python_listing.py`.

**Cause.** A listed report of an expiring slot may lack its guarantee, so a liar could fill every page with those.

**Fix.** The entry after which the next page starts must have a guarantee. Rust tolerates no missing one.

**Test.** `test_lister_of_invented_reports_does_not_prolong_a_listing[expiring_pages]`.

**Cost.** An honest lister is dropped from a pass if a whole page of it is deleted between two requests.
