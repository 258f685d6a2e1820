# A forged report counted for a package hash once it had expired

An independent tester found it: `imports/test_expired_forgery_validates_import.py` and `imports/test_repeated_hash_hides_expired_root.py`. After two guarantors had signed the hash of another core's package, `audit` called an invented import valid, and gave no verdict on an honest one.

**Cause.** CE 253 named the root of any report with the hash. Only the package refutes such a report, and it is deleted with its shards.

**Fix.** When a validator stores a report that names a parent by hash, it fetches that package and saves the roots of the reports that match it. It waits until the parent's slot is closed, after which no other matching report arrives. CE 253 names only those roots, so a parent that was not matched is unknown. A start searches the stored reports for unmatched parents. Clients are unchanged.

**Rejected.** Sending each report's core does not help a client that lacks the package. Matching every package costs V requests for each, imported or not. A committee that checks for the others needs a new message, and would accept the forgery if it stayed silent.

**Test.** `expired_report_of_another_core_neither_verifies_nor_hides_a_parent`.

**Cost and limits.** One fetch per validator and parent, within a sixteenth of `repair_requests_per_slot`: 341 requests per slot at nine validators, and 3 at 1,023. A package that exceeds its bundle's first shard counts as R more. Beyond that rate, the parents that their children outlive the longest go first, and the other children get no verdict after their parents have expired. Each start reads every head once, in the background.

That rate was too low, so `bugs/expired-parents-unverified.md` moved the match to the client.
