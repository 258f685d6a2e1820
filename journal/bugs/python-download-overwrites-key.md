# Python's `download_file` and `submit_file` overwrote a key file, which the CLI refuses

An independent tester of the clients found it, with `test_python_download_overwrites_key.py`.

**Showed.** If the output `path` of `download_file` or the `receipt_path` of `submit_file` named `builder-0.key`, the call succeeded and the key was lost. The same held for `network.json`, and for Rust's `Client::download_file` and `FileReceipt::save`.

**Cause.** Only `crates/cli/src/output.rs` recognized those files.

**Fix.** That code moved to `AtomicFile::create` in `crates/client/src/files.rs`, through which both libraries write. `check_writable` calls it, so the CLI and Python refuse before any work. Python raises `FileExistsError`.

**Test.** `test_small_file_has_a_plain_receipt_and_bad_arguments_lose_nothing` in `python/tests/test_files.py` fails with the earlier extension. The reproduction and its control pass.

**Cost.** A library call now also refuses an existing output that it cannot read, as the CLI does. Rust's `save` refuses only after the upload, whose journal then still has every part.
