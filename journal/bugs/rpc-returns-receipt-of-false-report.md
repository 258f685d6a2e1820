# JSON-RPC returned a valid receipt for exports that the builder never submitted

An independent tester of the builder's tools found it (A27), with `rpc/test_rpc_returns_receipt_of_false_report.py`, which runs in CI and fails on e94e9b63.

**Cause.** The server skipped the report check, so that no caller could run programs on a validator outside admission.

**Fix.** It checks as the library does, while the guarantors compute. A package whose builder or programs the schedule does not list is checked only after its receipt, and refine verifies the signature before it runs anything. The outcome is `report_mismatch`, and `packageStatus` and `receipt` then repeat it in place of the false receipt.

**Cost.** The validator runs each package that is submitted through it, on the threads of its own refines. A replayed package costs that too, within the port's limits. `coreguard_receipt` for a package that another validator submitted checks nothing, like `coreguard receipt`.
