# Withheld bundles disabled imports by hash

An independent tester of the fixes of followers and disputes found it, with `imports/test_withheld_bundles_disable_import.py`. The importer expired without a receipt.

**Cause.** `resolve_dispute` fetched every candidate before it proved a mapping, and 24 failed fetches outlasted the signing window.

**Fix.** It first tries the reports whose mappings agree with the parents' reports, and returns as soon as one is proven. The order decides nothing.

**Test.** `reports_with_false_mappings_are_not_fetched_before_the_correct_one`.

**Cost and limits.** One lookup of the parents. Colluders that also dispute a parent can make a few false reports look as plausible.
