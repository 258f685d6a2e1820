# A certified child of an excluded parent never gets an outcome in Python

**Promise:** Every package ends in a receipt or `Expired` (FINAL-5), and resubmitting a certified package returns its receipt (FINAL-6, PY-5). The builder guide allows an import from "a package that is already guaranteed". All validators are honest.

**Trigger:** A parent is guaranteed while six of nine validators are paused, and later ends as `Expired`. Before its builder knows that, it submits a child that imports the parent by hash.

**Got:** The child is certified, but each submission raises `OutcomeUnknownError`: "it is certified, but its report was not checked", also 50 slots later. The CLI gets a receipt for such a child. 4 of 4 runs, and twice in loaded runs, where all seven attempts failed. An import by segments root gets its receipt.

**Cause:** Guarantors accept any verified guarantee of the parent, even one that a quorum has excluded (`find_retained_guarantees`, crates/node/src/guarantor/bundle/resolution.rs). Python's report check needs over a third of the validators to hold it (`_search_guarantee` and `_ReportSelector._find_header`), which never happens. `journal/bugs/audit-blames-honest-guarantors.md` names the unknown outcome as a cost, but the README's known issues do not.
