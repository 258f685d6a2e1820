# Valid Gray Paper code is certified as `Panic` if its last instruction is a branch

**Open.** An independent tester of the clients found it, with `test_pvm_rejects_trailing_branch.py`.

**Class:** wrong answer, only for code that another toolchain or a person has assembled; minor. **Promise:** CORE-13 (runs match Gray Paper 0.8.0, except for the listed deviations).

**Trigger:** The program halts at once. Its last instruction is a `branch_eq` that never runs.

**Expected:** `Ok`. In tag v0.8.0 of `gavofyork/graypaper` (`text/pvm.tex`), `v_blob` requires only that the last opcode is in T, which has all branches. Such a branch panics only when it runs.

**Got:** A receipt with `Panic`. A trailing branch is treated as malformed code on both backends, with no gas used. `machine` returns `HUH` for such code.

**Runs:** 3 of 3; the control (`trap` as the last instruction) passed.

**Cause:** `validate_parts` (`crates/refine/src/pvm/backend.rs`) uses `polkavm`'s `validate_code_with_isa`. docs/programs.md lists only `fallthrough` as a malformed last instruction. Existing receipts depend on the behaviour.

**Elsewhere:** A blob whose metadata length is not canonical (`80 00`) runs and gives `Ok`, although the Gray Paper's decoding fails (seen once, with `coreguard run`).

## Why no fix under `coreguard/program/pvm/1` is safe

A report is a function of the bundle alone: `refine_bundle` gets neither a schedule nor a release. Let B be a bundle with such code. Release 0.4.0 computes `Panic` for it, and a fix must compute `Ok`.

1. **Earlier reports.** Networks and archives may have certified B with `Panic`. An auditor with the fix then gets `FalseReport`, which *proves* that the guarantors are faulty, and the example rollup skips such a block. Followers of the two releases derive different chains, and archives keep that report without end.
2. **An upgrade in batches.** A group with both releases has two guarantors that agree only while all three run. With one down, which the promises tolerate, the package gets no guarantee. With all up, a builder of the other release gets `ReportMismatch` for a certified package.
3. **Clients are upgraded separately.** The report check of 0.4.0, which is on by default, calls every `Ok` for B a mismatch.

| Option | Why it fails |
|---|---|
| Auditors accept either result | A package then has two correct reports with different exports. Colluding guarantors choose between them, and an import by package hash has no unique root. |
| Switch at an anchor slot, or by a value in the schedule | It cures 1 and 2, once every validator is upgraded. It does not cure 3, since clients of 0.4.0 cannot read the value. `coreguard run` and `compute_report` would also need a network to give a result. |
| New guarantors refuse B | No wrong receipt is made once all are upgraded, but the program still does not run. `machine` must return a result inside a run, so inner code cannot be refused. |
| The client appends `trap` to the code | That changes the code hash, which a roster can list and a verifier compares. It also misses JSON-RPC and inner machines. |
| A second version, `coreguard/program/pvm/2`, that a package selects and 0.4.0 refuses as unknown | Safe, and the only way. It is a new format for packages, with a new entry in each roster, so it belongs to a release that adds features. It should also settle the other deviations in docs/programs.md. |

So the function must stay as it is on every bundle that 0.4.0 accepts. All guarantors and auditors agree on `Panic`, `coreguard run` shows it before a submission, and a final `trap` avoids it. The row stays in the README.
