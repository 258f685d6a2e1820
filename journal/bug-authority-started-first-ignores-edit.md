# An authority that starts before the validators signs the old roster (open)

An independent tester of the last fixes found it with `revisions/authority_started_first_ignores_edit`. After an outage, the authority signed a whole horizon without an edit that preceded its start. A revoked rollup got a receipt, and an added one was rejected. Release 5c6e8ca passes.

**Cause.** Since f2e7759, `load_text` fails below a quorum, so the authority has no target. It repeats the last record as soon as the quorum returns, 3 s before the file has settled.

Open.
