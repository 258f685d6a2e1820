# `audit` called a package with an invented import valid

An independent tester reproduced this with `known/audit_accepts_invented_import`. Two guarantors signed an import from a hash that never existed. On a network older than its retention, `audit` and `follow --audit` gave `is_valid: true`.

**Cause.** The command printed `true` whenever it found no fault, whatever it had left unverified.

**Fix.** An unverified dependency gives `is_valid: null` and exit status 1. An expired guarantee verifies nothing, since any group can sign one. The script is the only test of the field and the exit status.

**Cost.** An honest package gets no verdict once a parent has expired.

**Not built.** Evidence that lasts as long as the child would remove that cost. The parent's guarantee is not enough: any group can claim a package hash, and only the package refutes that. Validators would also have to keep and repair the parent's bundle shards.
