# A replaced validator is not released after its successor has moved

**Kind:** wrong answer, on the safe side. **Promise:** a moved validator "announces that address … and peers use it within seconds", and the old validator runs "until `status` lists it in `replaced_may_stop`" (docs/operator-guide.md).

**Trigger:** two epochs after the predecessor's last, which is early in a handover of days, the successor moves with `public_address`. No validator has announced an address before.

**Got:** the predecessor is in `replaced_still_needed`, although the successor is reachable and complete. By the code, that lasts until a signed record has the new address.

**Repeats:** 3 of 3, also after a restart of the predecessor, and on 5c6e8ca. The control, a restart without a move, passes.

**Cause:** `push_announcement` (crates/node/src/addresses.rs) tells only the current roster, and `follow_announcements` polls only if the book already has an announcement. Nobody samples a replaced validator, so it keeps sending CE 235 and 237 to the old address.
