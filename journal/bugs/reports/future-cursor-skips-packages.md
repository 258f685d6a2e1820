# A new Python follower with a future `from_slot` skips expired packages

**Promise:** A follower returns each certified package once, and fails with `ExpiredCursorError` if its cursor has fallen out of retention (docs/builder-guide.md, python/README.md).

**Trigger:** A follower starts before its `from_slot`, and is paused from before that slot until a package of it has expired.

**Got:** Python returned the next package without an error. `follow` failed, as documented.

**Cause:** `Follower._is_starting` (python/src/coreguard/follower.py) lasted until the first batch was listed, and a future `from_slot` has none. While it lasts, no expired slot is required.
