# Python's `download_file` and `submit_file` overwrite a key file, which the CLI refuses

**Open.** An independent tester of the clients found it, with `test_python_download_overwrites_key.py`.

**Class:** loss of a secret key after a wrong argument; minor. **Promise:** CLIENT-1 (Rust, Python and the CLI behave alike) with CLIENT-9 (key and network files are never overwritten). docs/cli.md states the latter only for commands.

**Trigger:** The output `path` of `download_file`, or the `receipt_path` of `submit_file`, names `builder-0.key`.

**Expected:** `ValueError`, as for an output path that names the call's own input, and an intact key.

**Got:** The call succeeds, and the key is replaced by the file or the receipt.

**Runs:** 3 of 3 for each method; the control (the same path through the CLI) passed.

**Cause:** `check_output` in `crates/python/src/file.rs` lacks `identify_protected_file`, which only `crates/cli/src/output.rs` has.

**Elsewhere:** By reading, `network.json`, and Rust's `Client::download_file` and `FileReceipt::save`.
