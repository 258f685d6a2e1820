# `verify --online` accepts a retired key's forgery if two validators answer

**Promise.** `--online` rejects a retired authority key's forgeries. The changelog says that verifying against the network needs three running validators.

**Trigger.** The authority's key is rotated. The retired key and the first record's validator keys certify a package under another record. Only two true validators then answer the verifier.

**Seen.** Exit status 0, with `is_valid` and `is_authority_confirmed` true and no warning, in two of two runs. Both validators hold the rotation that disproves the receipt. With three or six validators the status is 1, and with the binary of 247f241 it is 1 with two as well.

**Cause.** Since 9ce0261, `Verifier::verify_receipt` in `crates/cli/src/commands/verify.rs` uses the result of `confirm_records`, which silently omits every unconfirmed record. That leaves the offline check against `network.json`.
