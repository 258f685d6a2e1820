# One liar ends a follower that resumes near the end of retention

- **Kind:** a follower ends with a false `ExpiredCursor`. Nothing is lost, and the error's cursor continues.
- **Promise:** `follow` returns each certified package, with a third of the validators down or lying (docs/guarantees.md).
- **Trigger:** of six validators, one is down, and one lists an invented report. A follower resumes seven slots before that report expires.

**Got:** both followers return their package, and end when the invented report expires. Rust also did with 17 slots left.

**Repeats:** 3 of 3 runs. The control, with a report of a later slot, passes. At 7ffcbd2 only Rust has it, and the clients of 5c6e8ca do not.

**Cause, from reading:** the report enters the cursor as undecided, and both followers ignore denials in a report's last eight slots. Python reads the seals of those slots since d38674e0 (`Follower._fetch_seals`).
