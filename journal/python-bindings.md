# The Python package as bindings

## The problem

The package repeated the Rust client in 7,300 lines, and 33 of its last 43 commits also changed the Rust one. Each had bugs that the other lacked, Python could not check the report of a PVM program, and every new call had to be written twice.

## Waiting for a Rust future

| Option | Verdict |
|---|---|
| PyO3's `async fn`, polled by the event loop | Signatures and copies of 12 MB would block the loop, and each wake takes the GIL on the network's thread. Not built. |
| `pyo3-async-runtimes` 0.30 | Not built, after reading `future_into_py`. It drops a cancelled future at some later time, so a `with Journal` block could end while the file is still locked. It discards a result that arrives with the cancellation, which would lose a follower's package. Its Rust threads take the GIL, and it has no hook for the interpreter's exit. |
| A task on Tokio, and a waker that queues a callback for one Python thread | Chosen. `Call` and `_calls.py` have about 160 lines. A cancellation waits for the task to be dropped, and `CallSequence` keeps a late result. |

Log lines take the same queue, so no Rust thread ever needs the GIL. The cost is that threads do not survive `fork`: a child of a process with a client gets an error, where the earlier package worked.

## Values

Results are frozen dataclasses, which Rust constructs. Native classes would need each field in a getter and in the stub, and would lose equality, `repr` and pickling. A guarantee returns to Rust as bytes and is verified again, which costs two signatures per read, and rejects one of another network.

A caller's own report check stays in Python. `ReportCheck::Expect` blocks a thread of the pool that `compute_report` also needs, so enough concurrent submissions would deadlock.

## Journals

A journal has only package hashes, so it resumes only if the same work gives the same bytes. Python has always split a file into extrinsics of 98,496 bytes, and Rust splits it into 16. `PackageBuilder::publish` would therefore have refused every earlier journal of more than 16 KiB as other work. The binding keeps Python's split. The packages of 6912f48, 0.2.0 and 0.3.0 wrote identical journals and cursors for the inputs of `test_earlier_releases.py`.

## PVM workers

A worker was `/proc/self/exe`, which a constructor takes over. In a shared library that is the interpreter, so programs would have run in process without a memory limit.

| Option | Verdict |
|---|---|
| `LD_PRELOAD` of the library | The loader ignores a preload that fails, and the interpreter would then run its standard input, which holds the bundle. Not built. |
| A second executable in the wheel | It doubles the wheel and the build. Not built. |
| `sys.executable -I -S -c`, with a script that loads the library | Chosen. The same constructor takes over. |

A worker loads the file that is on disk, so a process should restart after its package is upgraded.

## Differences between the two clients

- Only Python had `wait_for_receipt`, proofs with segments, and a report from known outcomes. The Rust client has them now.
- Only Python repeated a read that its other reads had starved. In the simulation, twelve concurrent Rust reads of 2 MB on a link of 1 Mbit/s ended in `Unavailable` with every holder up. `ReadRetries` now repeats such reads one at a time. Python also ran at most eight reads at once, and a large one alone, which was not ported, because one slow read would then delay all of a gateway's.
- If fewer than two thirds answer a lookup by package hash, Rust accepts a sole report of R validators, and Python needed more than a third. These are equal for 6, 9, 24 and 1,023 validators. Where R is lower, as for 12, faulty validators can answer a client that reaches no honest one. Python now has Rust's rule, which keeps a package readable from any R validators.

## Measurements

The package had 7,271 lines of Python. It now has 1,036 with its stub, and 1,396 of Rust. The Rust client and its crates grew by 250.

`python/benchmark.py` ran the clients in turn against 24 validators. Each cell is the median and the range in milliseconds.

On one host with a load average above 100, in seven runs without link-time optimization:

| Client | Write 1 KB | Read 1 KB | Write 12 MB | Read 12 MB |
|---|---|---|---|---|
| Rust | 24.8 (17.4-37.7) | 13.7 (8.2-18.2) | 292 (235-549) | 76 (66-98) |
| Bindings | 19.1 (15.9-27.8) | 15.7 (10.1-17.9) | 204 (186-242) | 90 (79-116) |
| Python of 0.3.0 | 42.1 (38.2-48.5) | 11.8 (8.8-15.6) | 683 (506-860) | 212 (164-286) |

A second series, at a load average of 300, was worse for large reads: 98 (76-156) against Rust's 75 (65-113), or 1.31 times. Its other ratios were 0.86 to 1.00. No idle host was measured. The likely cause is the copy into a new `bytes` object, after `fetch_file` has already concatenated the segments. Writing the segments directly into that object would save one copy.
