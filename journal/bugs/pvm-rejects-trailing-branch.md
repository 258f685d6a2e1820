# Valid Gray Paper code is certified as `Panic` if its last instruction is a branch

**Open.** An independent tester of the clients found it, with `test_pvm_rejects_trailing_branch.py`.

**Class:** wrong answer, only for code that another toolchain or a person has assembled; minor. **Promise:** CORE-13 (runs match Gray Paper 0.8.0, except for the listed deviations).

**Trigger:** The program halts at once. Its last instruction is a `branch_eq` that never runs.

**Expected:** `Ok`. In tag v0.8.0 of `gavofyork/graypaper` (`text/pvm.tex`), `v_blob` requires only that the last opcode is in T, which has all branches. Such a branch panics only when it runs.

**Got:** A receipt with `Panic`. A trailing branch is treated as malformed code on both backends, with no gas used. `machine` returns `HUH` for such code.

**Runs:** 3 of 3; the control (`trap` as the last instruction) passed.

**Cause:** `validate_parts` (`crates/refine/src/pvm/backend.rs`) uses `polkavm`'s `validate_code_with_isa`. docs/programs.md lists only `fallthrough` as a malformed last instruction. Existing receipts depend on the behaviour, so the fix is probably to list it.

**Elsewhere:** A blob whose metadata length is not canonical (`80 00`) runs and gives `Ok`, although the Gray Paper's decoding fails (seen once, with `coreguard run`).
