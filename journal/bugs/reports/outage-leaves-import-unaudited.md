# `follow --audit` leaves an importer unaudited while one validator is down

- **Kind:** a transient fault gives a final `is_valid: null`. No verdict is false.
- **Promise:** an import of an expired package is unverified if more than a third of the validators lack its root. Faults may delay or refuse a request, but never change an answer (docs/guarantees.md).
- **Trigger:** a package imports from a parent that then expires. Two of six validators lose their disks in turn, and become whole. A third one is then down for 15 s, during which `follow --audit` reaches the importer.

**Got:** in 2 of 2 runs, `follow --audit` prints `is_valid: null` and does not retry. `audit` gives true before and after the outage, since four validators have the root. In the control, without the outage, `follow --audit` prints true.

**Cause:** `Client::fetch_expired_roots` in crates/client/src/expired_roots.rs fails only if fewer than two thirds answer. It also counts the answers without a root. With three confirmations, two empty answers and one silent validator, it returns the key as unconfirmed, although the silent one could confirm it. `describe_package` retries only errors.

**Elsewhere:** by the code, two replacements act as the two lost disks, since roots are not handed over. One lost disk suffices while two validators are down.
