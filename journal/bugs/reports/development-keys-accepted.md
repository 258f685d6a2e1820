# A production network accepts the well-known keys of `devnet`

**Kind:** broken security promise. **Promise:** "The keys of the validators and the authority are well known, and any other network refuses them" (docs/cli.md).

**Trigger:** the desired state names a key of `devnet` as a validator, and its authority's key as `next_authority`.

**Expected:** the authority logs an invalid edit, and keeps the last valid state.

**Got:** both are signed. `network authority --once` then succeeds with the seed `0xff…ff`, so anyone can sign the schedule. Anyone can also act as validator 5.

**Repeats:** 2 of 2 for both keys. The control, with random keys, passes.

**Cause:** `is_well_known` is checked only for the key of `network create` (crates/cli/src/commands/network.rs:111) and for a node's own key (crates/node/src/node.rs:98). `to_roster` checks only `is_weak_key` (crates/client/src/authority/desired_state.rs:178), and `show-key --next-authority` proves possession of any seed (crates/cli/src/commands/keys.rs:63).

**Elsewhere (read, not run):** `network create` with a copy of a devnet's desired state. A key file of 64 zeros is such a seed too.
