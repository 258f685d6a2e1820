# An authority that starts before the validators signs the old roster

An independent tester of the last fixes found it with `authority/test_authority_started_first_ignores_edit.py`. After an outage, the authority signed a whole horizon without an edit that preceded its start. A revoked rollup got a receipt, and an added one was rejected. Release 5c6e8ca passes.

**Cause.** Since f2e7759, `load_text` fails below a quorum, so the authority has no target. It repeats the last record as soon as the quorum returns, 3 s before the file has settled.

**Fix.** While the file is unchecked only for lack of a quorum, the authority offers its records but signs none.

**Test.** `authority_that_starts_in_an_outage_signs_no_record_without_a_pending_edit`.

**Cost.** With a pending edit, the first record after an outage is 3 s later.
