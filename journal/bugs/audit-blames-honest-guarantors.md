# Audits blamed honest guarantors for an uncertified parent

Independent testers of the guarantors and of the command line found this, with `imports/test_excluded_parent_import.py` and `imports/test_audit_blames_honest_guarantors.py`. A child imported from a parent that was guaranteed but never certified. Audits gave `false` and `ReportMismatch`, or `follow --audit` retried without end.

**Cause.** The audit took a missing guarantee as proof of a fault, and an unreadable parent as a temporary error.

**Fix.** Both leave the dependency unverified. A failed lookup stays an error if validators are busy or cannot answer for another key either. `FalseMapping` needs a contradicting report that passes its own audit.

**Tests.** `dependency_that_was_never_guaranteed_leaves_the_audit_incomplete` and `parent_with_too_few_shards_ends_the_audit_as_incomplete`.

**Cost.** An invented import is incomplete, and not a proven fault, on a young network too. A resumed submission whose parent cannot be found ends with an unknown outcome.
