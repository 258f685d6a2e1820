# A replaced key could take another index

An independent tester of the operator's procedures found it, with `authority/test_key_moves_to_another_index.py`. The authority signed the move, and the key stayed in `replaced_still_needed`.

**Cause.** A new key was compared only with the previous record.

**Fix.** The authority compares it with every earlier holder of every other index. Validators keep the old rule, so that existing schedules stay valid.

**Test.** `replaced_key_cannot_return_at_another_index`.

**Cost and limits.** A machine that takes another index needs a new key.
