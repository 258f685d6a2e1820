# A follower dropped the correct report of a disputed package

Found by an independent tester of the clients' recorded histories, with `follow/test_follow_omits_correct_disputed_report.py`. It returned only the report with a false mapping, once the parent had expired.

**Cause.** An audit with an unverified mapping counted as proof that the other reports were false.

**Fix.** Only an audit that verifies every mapping rejects the others.

**Test.** `follower_keeps_both_reports_if_no_audit_verifies_their_mappings`.

**Cost and limits.** Without such an audit, both reports are returned with `is_disputed`.
