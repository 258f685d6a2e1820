# Review of ac1a6597..44e437f1, second part

All findings come from reading. Nothing was built or run, so none has a failing test yet, and the durations are estimates. Lines are those of 44e437f1, and paths are below `crates/` unless they start with `contracts/` or `docs/`. The worst is first. No false receipt, false rejection, loss of data or nonce reuse was found.

## Findings

### 1. A plain `publish` of zeros prevents a rollback to 7ca1b54f (store)

`node/src/custody/record.rs:56`, `store/src/store/write.rs`, `raise_format_version`. The authority lists `publish-transposed` only on request, but the overlap is measured for the shards of every program.

1. A network upgrades from 7ca1b54f. Its schedule does not list `publish-transposed`.
2. A builder publishes 342 or more segments of zeros, which is 1.4 MB.
3. Original shards 1 to 341 have only zeros in their bundle shard and in their export shards. `measure_overlap` returns at least 4,104.
4. Each upgraded holder of such a shard raises its directory to format version 2.
5. 7ca1b54f refuses those directories with `UnsupportedVersion`, also after the package has expired.

One package affects a third of the validators, and packages on other cores affect other ones.

**Fix.** Set `overlap_len` to 0 unless the roster of the guarantee's epoch lists `PublishTransposed`. Test it with a file of zeros. `docs/storage.md` and the changelog must describe version 2, and say that listing the program ends rollbacks.

### 2. One faulty co-guarantor delays each direct package of its core by 300 ms (guarantor)

`node/src/guarantor/status.rs:50-51, 70-91`, `node/src/guarantor/group.rs:206`. The stream of assurances ends for good at the first quorum, which is unverified.

1. A faulty guarantor forwards 1,000 false assurances to both others. They are accepted even before the guarantee exists.
2. Each correct guarantor sends `Guaranteed`, sees `has_quorum()`, sends the false set as its last batch, and sleeps for `BUILDER_VERIFICATION_TIMEOUT`.
3. Its plan counts those validators as assured, and pushes nothing to them. `audit` waits `backup_delay`, a sixth of a slot, because the set is incomplete.
4. After 300 ms, `certify` removes the false assurances, and the scatter of those shards begins.
5. The true assurances are not streamed. The guarantor verifies a whole certificate, and then the builder verifies it again.

With CE 200, `certify` started at once. A few faulty assurers cause the same 300 ms if the three streams together lack 683 valid assurances. The existing test falsifies only the statuses to the builder.

**Fix.** Stream `collected()` until the builder cancels or `Available` is sent. Start `certify` at once if one forwarder has supplied more than its third. Add a test with false `GroupUpdate::Assured` messages and a bound on the latency.

### 3. A contract that is deployed during an upgrade can become unusable (EVM)

`client/src/ledger/evm.rs:40`, `contracts/src/VoterSet.sol:148, 163`. A BLS key that is listed after the contract's last head counts as unknown, like a replacement.

1. `evm deploy` runs when 683 validators have listed keys. It accepts that head.
2. The other 340 upgrade and list their keys before the next successful feed.
3. A head has 683 signers, of which about 456 are known. `submitVoters` needs 512, and reverts with `TooFewKnownSigners`.
4. Proofs revert with `UnknownSigner`, and the contract expires after its trusting period.

An average head fails if fewer than 767 keys were listed. `docs/evm.md` says that every quorum after one record has 512 known signers, which assumes that all keys are listed.

**Fix.** Let `evm deploy` refuse fewer than 852 listed keys of 1,023 unless it is forced. State in the manual that a newly listed key counts as a replacement.

### 4. False assurances from one source delay those of all others, for every package (client)

`client/src/submit/assembly.rs:49-59`, `client/src/submit/aggregator.rs:57-60, 93-106`.

1. A faulty guarantor sends 2,046 false assurances directly after `Guaranteed`, or a faulty aggregator sends 1,023.
2. `add_assurances` verifies them in their order of arrival, and holds the report's lock until none fills a batch.
3. Each batch fails and is verified signature by signature, for each of two epochs. That takes about 100 ms for each 1,000. The valid assurances wait for the lock.
4. No source is penalized, so `select_aggregator` selects the same nearest validator for each later package.

**Fix.** Keep a queue for each source, release the lock after each batch, and verify sources with invalid signatures last. More invalid signatures than a third of the validators prove a fault of the source: end its stream, and add it to `slow_guarantors`.

### 5. The aggregator's commit breaks two tests and weakens a third (tests)

| Where | Sequence | Fix |
|---|---|---|
| `simulation/tests/it/bad_input.rs:248` | It expects `Unsupported` for kind 255, which is now served. | Use an unassigned kind. |
| `simulation/tests/it/overload/floods/memory.rs:99` | CE 255 is open to any key, and `build_request` panics for it. | Add a request with a package hash. |
| `simulation/tests/it/overload/floods/memory.rs:64` | The header of CE 252 lacks the aggregator's `Option` byte. The flood is refused before admission, so it no longer tests that path. | Encode a `DirectHeader`. |

### 6. Cited journal pages are missing (documents)

Comments cite `journal/datagram-calls.md`, `aggregator.md`, `direct-path.md`, `direct-or-relayed.md`, `timer-lag.md` and `transposed-publish.md`. None exists at this commit. **Fix.** Add them, or remove the citations.

## Read without a finding

- **Calls.** Each datagram takes a new batch number, and the header is the nonce. The replay window, the bounds of reassembly, the count of served calls, the exclusion of outsiders, and the ALPN fallback to `/batch`. A call passes the same verification, fsync and signing rules as a stream.
- **Scatter.** The choice of relays, the skipping of unreachable validators, and the limits of admission while assurers are prompt.
- **Receipts.** `PartialReceipt` keeps only verified assurances, ignores indices outside the roster, and checks the certificate's structure. `Unsupported` from 7ca1b54f is not a permanent refusal, also if it arrives late.
- **Direct path.** Offered guarantees, share requests, the group monitor, and the changes of the chain's pipeline and journal.
- **Transposed publish.** The bounds of an untrusted layout, the conditions of the smaller quota, and the order in which the format version is raised.
- **Parents.** The copy from a guarantor is verified against the package hash, and a failure falls back to the earlier sources.
- **EVM.** No sequence makes the contract accept an uncertified package or false voters with fewer than 512 known keys. This covers rogue, copied and zero keys, the bitmap, replayed heads, the Merkle paths, and the two levels of the header's hash.

## Not read

The contract's curve constants, the match of the embedded bytecode with its source, and the byte offsets of `Header`. `evm/src/{abi,account,chain}.rs`. The store's read path for records with an overlap. `client/src/submit/issuer.rs`, and the parts of the chain's driver and of the upload's forwarding that did not change. The gateway and Nitro, the testbed, the Python bindings, most new tests, and all commits after 44e437f1.
