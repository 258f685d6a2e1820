# One nearby lying validator stops a Rust follower silently

- **Kind:** a hang without a warning, for as long as the validator likes.
- **Promise:** `follow` returns each certified package if at most a third of the validators lie (docs/guarantees.md).
- **Trigger:** one of six validators answers each CE 208 with a full page of invented positions whose anchor slot is before the cursor's boundary. It is nearer than the others, whose round trip is 150 ms.

**Got:** `follow` prints nothing within 45 s of a receipt, and asks for page after page. With pages that are one entry shorter, it prints the package. The loop ends if three honest validators once answer before the mock, so the script starts two followers.

**Cause:** `fetch_pages` in crates/client/src/listing.rs accepts entries outside the requested slots. `list_range` removes a lister only for an unverified entry that is not `is_known`, and every position before the boundary is known. The mock's last entry thus becomes `request.after` again and again, and no complete poll runs meanwhile.

**Elsewhere:** `subscribePackages` and the example rollup use this follower. Python checks a page's slots.
