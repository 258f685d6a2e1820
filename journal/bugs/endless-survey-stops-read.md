# Endless survey pages failed a read by segments root

An independent tester of lying validators found it, with `reads/test_endless_survey_stops_read.py`. Four liars of 12 kept a read surveying until its deadline.

**Cause.** A survey continued while R pages were full. At some sizes R validators can all lie, and at any size the replaced keys of an index added pages.

**Fix.** A key whose full page has a position without a matching guarantee is not asked again in that survey. It counts as silent, so an honest one that is dropped after a timeout is never counted as a denial. Each index counts once towards the R.

In Python, one liar could prolong a survey that finds no certified report until its timeout. It now continues after a full page only if that validator supplies the guarantee of its last position.

**Test.** `endless_survey_pages_of_a_third_fail_no_read` and `test_survey_ends_despite_endless_invented_pages`.

**Cost.** In Python, one lookup per full page. In Rust, each page that liars add costs a failed lookup, and drops at least one of them.
