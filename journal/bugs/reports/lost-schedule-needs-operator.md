# Validators do not regain the schedule from the authority

- **Kind:** a recovery needs an operator, which 5c6e8ca did not.
- **Trigger:** a validator lacks the later records, and reaches too few validators of the last roster that it knows.

**Got:** it refuses the authority's offers, and stays incomplete until it gets `--records` or a bootstrap peer.

**Cause:** it cannot tell those offers from a retired authority key's. See `journal/bugs/lost-schedule-cannot-be-restored.md`.
