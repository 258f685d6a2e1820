# `audit` called a package with an invented import valid

An independent tester reproduced this with `imports/test_audit_accepts_invented_import.py`. Two guarantors signed an import from a hash that never existed. On a network older than its retention, `audit` and `follow --audit` gave `is_valid: true`.

**Cause.** The command printed `true` whenever it found no fault, whatever it had left unverified.

**Fix.** An unverified dependency gives `is_valid: null` and exit status 1. An expired guarantee verifies nothing, since any group can sign one. The script is the only test of the field and the exit status.

**Cost.** An expired parent needs other evidence: see `bugs/resume-after-parent-expired.md`.
