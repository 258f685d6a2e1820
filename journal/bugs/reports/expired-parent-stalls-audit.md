# One lying guarantor of an expired parent stalls each audit of its importers

- **Kind:** a stall. A recorded run had an audit with an expired parent that had not ended after 160 s, probably for this cause.
- **Promise:** an import of an expired package is verified if two thirds of the validators know its root (docs/protocol.md, CE 253).
- **Trigger:** a package imports its parent by hash, and the parent expires. One of the parent's signers still returns its guarantee over CE 205, and never answers CE 247.

**Got:** `audit` has not ended after 50 s. In the control the mock refuses CE 247 at once, and the audit is valid after 15 s.

**Cause:** a client's `check_readable` accepts expired guarantees, so `survey_reports` in crates/recovery/src/conflicts.rs fetches the parent's package although five validators deny it. `fetch_work_package` waits for the silent guarantor until the 60 s deadline. `look_up_keys` and `look_up_dependencies` each repeat the lookup before `fetch_expired_roots` runs, and `find_dependencies` drops an expired guarantee anyway.

**Elsewhere:** `follow --audit` runs the same audit for each importer.
