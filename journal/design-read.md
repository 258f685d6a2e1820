# A newcomer's read

**Problem.** Each crate and page had been checked only by its author. This read took the manual
literally, ran its commands against release binaries, and then read the workspace for structure.

## Method

- The fenced commands of the README, the operator guide and the Python page were extracted and run
  verbatim, the operator guide's from `keygen` to a replaced validator and a new authority key. The
  other commands were run with their placeholders filled in, and the large benchmarks scaled down.
- The documented metrics, and those of the alert rules, were compared with a running validator's.
- 136 variants of a key, network, desired-state, configuration and scenario file were loaded: byte
  order marks, CRLF, stray white space, wrong types. None was misread, and each refusal named its cause.
- The source was scanned for repeated blocks, unused dependencies, public items without a user, and
  non-standard words in identifiers. `cli` was read in full, `protocol`, `rpc`, `tickets`, `testbed`,
  `simulation` and the Python client in part. The other crates were only scanned.

## Found and fixed

| Finding | Fix |
|---|---|
| The manual said that key files are never overwritten, but `fetch --output builder.key` replaced one. Only a command's own inputs were protected. | An output path that holds a key or a network is refused. A file of exactly one 32-byte hexadecimal value counts as a key, because nothing tells them apart. |
| `network create` accepted a well-known development key as the authority, so anyone could sign that network's schedule. | Refused, as it already was for validators. |
| The testbed opened `--report` and `--summary` after the run, so a mistyped directory lost the result. | Checked first. |
| The Python client rejected files with a byte order mark, which the CLI accepts. | It accepts them. |
| `tickets --epoch 9` blamed "the ticket", `list` with a reversed range printed nothing, and `--timeout-secs 0` sent a package and then failed. | Each names the option. |
| The tests of `client` and `node` depended on each other's crate. | The ticket tests of whole nodes moved to `simulation`, and the `Refiner` example to `client`. |
| The simulation repeated `build_development_network`. | It calls it. |
| CI did not compile `fuzz/`, type-check the Python tests, lint shell scripts or build rustdoc. | It does. That found six type errors and one broken link. |
| Custom programs and the testbed's `--mtu` were undocumented, `jam.md` named streams that do not exist, and the RPC settings were on two pages. | Corrected. |

## Left as it is

- Five dependencies look unused and are not: derives name `jam-codec` in three crates, `blst` selects a
  feature, and `rustls-webpki` is imported as `webpki`.
- The Python client and the black-box check each have their own codec. Sharing one would end their
  independence.
- The ticket tests keep a cluster of their own beside the simulation's. Merging the two would change
  the seeds and timing of fault tests.
- `fuzz/` stays outside the workspace, or `cargo test --workspace` would need a C++ compiler.

## Wrong guess

I expected input parsing to be the weak part. The two findings that could do harm were instead in
what a command writes and in which key it trusts.

## The second read, and fuzzing after 6912f48

New targets reach the parsers that were added since: `reassembly` (parity), `programs` (the worker against the interpreter), `state_files`, `texts` (commitments, cursors, addresses) and `faulty_validator`. The last one edits a real validator's outgoing messages, so it reaches the code that counts seals and floors, which a decoder's target does not.

| Finding | Fix |
|---|---|
| `state_files` hung within 250 inputs. With a time beyond the last slot, four loops slept for zero seconds until "the next slot". A wall clock can cause that too. | One `Chain::get_time_until_next_slot` replaces the four copies. |
| `wrong_mapping` altered only CE 134, which validators now send only as a retry. In `rotation.toml` the faulty validators behaved correctly, while the checker excused their packages. | It also falsifies lookups, and signs another report for its co-guarantors. The history keeps the node's own signature, so invariant 1 still applies. |
| `import_path` and `is_hedging_enabled` were operator settings. | `Config::load` ignores them. Refusing them would have stopped every validator whose file was copied from the guide. |
| Any program that embedded a node could set an `Interceptor`. | It needs the feature `fault-injection`. |

No fault was found in these:

- The modules of `node` have no import cycle, and no source file has more than 470 lines.
- 126 variants of a network, configuration, desired-state and scenario file were read correctly or refused with their cause.
- The worker's system calls. `polkavm` calls `madvise`, which the filter denies, only to clear pages that are already present. The outer machine never does that, and inner machines are interpreted. `PR_SET_PDEATHSIG` fires when the parent *thread* ends, and that thread waits for the worker.

The store's `Record` keeps its name, because released metric names use it. The schedule's has since become `ScheduleRecord`.

Running the guides' commands again found one failure: the documented sample of `target.toml` ended at its crash, because a client that dials a dead validator asks for announced addresses, and stand-ins did not answer CE 224. No test had combined a sample with a fault.

Each target then ran for 20 minutes on one CPU of a busy host, with debug assertions and without a sanitizer. None failed. The three that start a node, a cluster or a worker for each input are slow, so their search is shallow.

| Target | Executions per run |
|---|---|
| `bundles` | 8,533,929 |
| `data_directories` | 2,846,720 |
| `disk_records` | 3,082,191 |
| `faulty_validator` | 8,883 and 10,482 |
| `frames` | 337,294 |
| `messages` | 7,274,341 |
| `network_files` | 15,702,019 |
| `programs` | 43,141 |
| `proofs` | 11,819,395 |
| `reassembly` | 1,604,862 |
| `receipts` | 6,439,795 |
| `state_files` | 46,236 |
| `streams` | 1,985,514 |
| `texts` | 801,814 |
| `tickets` | 1,410,011 |

## The third read

It covered `request`, `recovery`, `runtime`, `store`, `refine`, most of `node`, `network` and `rpc`, the state machines of `tickets`, and each change after 2f5afbf. `protocol`, `client` and `coding` were read in part, and the Python client not at all. Reading found no fault in the older code. These were in the new changes, except the last:

| Finding | Fix |
|---|---|
| Any key could open batch streams, beyond the limits on outsiders. | They are reset unread. |
| Two guarantors of another core could send a package to the end of the CPU queue, by a report that repeats its hash. | The report must be that of the package. |
| A client kept its clock's lead after the clock was corrected, and its audit then blamed guarantors for an expired dependency. | Audits of dependencies use the local clock. |
| `state_files` found that a saved floor near 2^64 ms overflows an addition. | Times are limited to 2^63 ms. |

**Wrong guess:** that 32 writes and a separate end give a batch stream one block too many. The end counts as a write.

`batches` ran for 30 minutes (197,000 executions). Nine other targets whose code had changed ran for up to 10 minutes each, and only `state_files` failed.
