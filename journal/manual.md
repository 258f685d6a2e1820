# A shorter manual

**Problem.** The manual had 28,300 words. Most pages mixed the model with thresholds, so that a newcomer could not tell which sentences mattered, and every change of a constant outdated a page.

**Options.** Shortening sentences had been tried, and left passages that only their author could follow. This time whole kinds of content left instead:

| Content | Now in |
|---|---|
| Thresholds and tie-breaks of a mechanism | The module's constants, and the notes below |
| Options and their defaults | `--help` |
| The meaning of each metric | The `# HELP` lines of `/metrics` |
| The bytes of streams that only validators use | `crates/protocol/src/messages` |

What a client's author, a builder or an operator acts on stayed: formats, limits, conditions and procedures.

## The second cut, for 0.4.0

**Problem.** The ledger and its features brought the manual to 42,900 words and the changelog to 7,900 (`wc -w` at ee24eced). Each change had added its special cases to a page, and some passages still described the polls that the ledger replaced.

**Choice.** The notes of the first cut, below, went stale in the journal. So this time a reason, format or threshold went to the doc comment of the code that depends on it, where a change is likely to update it.

| Content | Now in |
|---|---|
| The bytes of the store's files, and its small state files | Each module of `crates/store`, and `directory.rs` |
| Batch datagrams, calls and direct submission | `network/src/batch/wire.rs` and `protocol/src/messages/package.rs` |
| Repeated keys, expired parents, listing and following | `recovery` and `client`, with the streams in `messages/read.rs` |
| The ledger's start poll, listing order and recovery | `node/src/ledger/sync.rs`, and the modules of `ledger` |
| Scenario keys | The fields in `testbed/src/scenario` |
| The changelog's lists of fixes | The commits. Each release keeps its upgrade steps, and its fixes of data loss and wrong answers. |
| Superseded and secondary measurements | `git show ee24eced:docs/performance.md` |

The manual then had about 24,600 words, and the changelog 5,200, most of which are upgrade steps. The cost is that an independent follower or a verifier of finality proofs can no longer be written from `docs/` alone. A client that submits, verifies receipts and reads still can.

**What was wrong.**

- The protocol page described 0.3.0's comparison of schedule records, which the ledger has replaced.
- The architecture said that a starting validator assures once R peers share its time. It waits for a quorum's heads.
- The ledger's page said that no jump of the clocks shortens retention. A jump of the monotonic clocks can, by eight slots.
- The RPC page promised `imports` in a guarantee, which the server does not send.
- No page stated the conditions of the final order and of the gateway's verdicts.

**Checked.** The operator guide's commands ran as written, from creating a network to a replacement and a rotation of the authority's key. So did those of the README and the gateway, on a devnet of 18 validators. The commands that compile something, the EVM commands and the Rust and Python examples were not run again.

## A newcomer changes a rule of the ledger

A reviewer who wrote none of the code, and who is a model, changed when a pending entry is dropped. It used `docs/ledger.md`, `docs/testing.md` and the crate. It had read four journal pages on changed tests, but none on the ledger's design or model. Neither change was committed. Each run had 18 tests: `blocks`, one of `correct_leaders` and two configurations of `report_model`.

| Change in `decide_entries` | Result |
|---|---|
| Unsafe: drop an undecided entry 50 slots after its slot has settled, without denials | Both configurations failed within 2 s, one with "an expired entry has a receipt" and a trace of five blocks, and the other with "no recovery". Two existing tests of `blocks` failed too. |
| Safe: drop a denied entry only 10 slots after its slot has settled | The model passed, which is right. But no existing test of that run failed either, since they use only slots 100 and 200, and the slot settles at 121. A new test of the boundary failed without the change and passed with it. |

The rule was easy to find, and the model needed no edit. These points were confusing, and are fixed:

| Confusion | Fix |
|---|---|
| No page said "model checker", named its module, or said that it runs the real rules. The tests' header pointed to the journal. | A table in `docs/testing.md` |
| Nothing explained a trace, or the property behind each panic. | The header of `report_model` |
| The model sees only the slots of its `Config`, and no test of that run had the first settled slot. | That header says so. `denied_entry_is_dropped_from_the_first_settled_slot` and a configuration with slots 120 and 121 are new, and pass. |
| The thresholds of the rules in `transition.rs` are in `statement.rs`, and `holdings.rs` numbers its own rules from 1 too. | The header of `transition.rs`, and `docs/ledger.md` |
| "Expire" means both "can never get a receipt" and "is past its retention". | `docs/ledger.md` names both. |
| `decide_entries` did not say why a decided entry sometimes leaves the state. | Its comment |
| `ledger_mutations.py` matches source text, so an edit of a rule can make it stale. | `docs/testing.md` |

## Notes that left the manual

They describe the code at b8a2fb3, and are not kept up to date.

### Bundle transfer

All three guarantors should have the bundle after about the time that it occupies one link (`guarantor/bundle`). The builder uploads to its nearest guarantor. One co-guarantor forwards large extrinsics to the other as they arrive, and the lead supplies what that path fails to deliver. Many imports are cut into three stripes, which the guarantors copy from each other if they are near. If the rotation ends during an upload, the lead forwards it to the next group.

### CPU order and admission

One queue orders all refine and coding, and grants their memory (`guarantor/scheduler`). It runs one package per CPU, three at most, and can pause and cancel each. The three guarantors must choose alike, so the order does not depend on arrival:

1. The current core precedes an earlier one.
2. The builder that has recently used less CPU time goes first.
3. A package that started as its builder's newest keeps the CPU against that builder's later ones, apart from a short trial for each.
4. The newest anchor slot goes first, and then the lowest package hash.

A package is cancelled when it has had no CPU for two slots, is no longer needed or signable, or holds resources that a package ahead of it needs.

A package beyond the [admission rate](../docs/builder-guide.md#package-limits) is refused as `RateLimited`. The lead also estimates a package's CPU time from the builder's last one, and refuses it as `Overloaded` if it would wait for more than a slot. Co-guarantors do not judge a share by their load, so all three have the same packages.

### Load shedding

When CPU time is short, late replies look like failures, and retries add load. A node therefore charges every repeated shard to a retry budget, which assurances refill (`limits/retry.rs`). It also measures its *queueing delay*, the average lateness of its timers, to which a stalled disk adds (`limits/load.rs`). As that grows, it slows repair, lengthens timeouts and refuses builders as `Overloaded`. From 25 ms on, it reports itself as overloaded.

Memory is charged to a peer before its data is read, so a peer at its limit waits and delays no other. One peer may use 2/V of each shard budget, and a quarter of `package_memory_mib`.

### Scatter and early shards

A guarantor counts the assurances that it has or still expects. While they are fewer than the quorum plus a tenth of the validators, it takes over shards of the other thirds (`distribution/plan.rs`). It verifies a whole quorum of assurances if a builder waits, and otherwise a secret random sample. Large shards travel before their guarantee exists, and the assurer cannot serve, store or assure them until they verify.

A small shard costs less than its message, so large networks send small shards through *relays* (`relay`). Validators form rows of floor(sqrt(V)) indices, and one member batches the row's shards from all cores, in larger batches for a slower disk. A relay is not trusted, and another member delivers what it does not.

### Recovery

The `recovery` crate fetches imports, repairs and clients' reads, and verifies all that it returns. It tries the local cache, the package's signers and then shards, although a client reads large packages from shards first. It *hedges*: it asks more assurers than it needs, adds others when replies are overdue, and finishes on the first R. A peer that is silent, overloaded or not synced is asked again until the caller's timeout, and one that fails a check is asked last. Validators serve imports and outside readers in separate queues.

### PVM execution

Each work item of a [PVM program](../docs/programs.md) runs in a [confined worker process](../docs/operator-guide.md#pvm-sandbox), which is the same executable started again. A constructor takes it over before `main`, so a program that embeds the library needs no change. Pausing and cancelling are signals.

### Transport

One task drives all QUIC connections of an endpoint (`network`). A validator keeps one connection to every other, and idle connections send nothing. A peer that acknowledges nothing for 1.2 s plus two round trips counts as unreachable and is probed, and its open streams fail after 10 s. Connections survive a NAT's change of address, and a validator's signed announcement overrides its address in the schedule.

One scheduler orders all traffic: bundles, imports and statuses first, then shards, then outside reads, and last tickets, repair and sync. Each waiting class keeps about 5% of the link.

A transfer lasts only a round trip or two, so there is no slow start. Sending begins at `link_mbit`, and the rate and windows follow measured loss and are remembered between slots. Delay alone never lowers the rate below `link_mbit`, because a peer that waits for its CPU looks like a queue. Loss on one slow connection lowers only that connection's rate. This scheme takes bandwidth from TCP on a congested link. On distant paths, long streams carry 1.2% of XOR parity, so a single lost packet costs no round trip.

### Parity frames

A peer that announces QUIC DATAGRAM frames (RFC 9221) gets parity in them, and may ignore it. A frame has the stream ID and an end offset as QUIC variable-length integers, a flag byte, and 726 bytes. Each stream byte before the end offset is added by XOR into column (offset mod 1,452). Flag bit 0 selects the second half of the columns, and bit 1 says that the stream ends at the end offset. A receiver that completes a stream from parity sends STOP_SENDING with code 0.

### Store recovery

At start-up, the store rescans whatever no readable run covers. After a damaged entry it searches for the next frame, so later entries are not hidden. It verifies the last batch, which alone can be torn, and writes it again, because after a failed sync Linux may cache data that the disk lacks.

While the node runs, an entry that fails a checksum is no longer offered, and is repaired. A background scrub finds damage that no read touches. An unreadable block is damage like any other, in every file. If `identity` cannot be read either, the device counts as failing, and nothing is recorded as lost.

### Tickets

Submission and the window follow JAMNP-S and scale with `epoch_slots`. The rest are fractions of the window.

| Slot of 600 | Window | Step |
|---|---|---|
| 10 to 30 | | Each validator builds the ring and proves its tickets, at a time that depends on its index |
| 30 | | The sender hands each ticket to its proxy, which verifies and stores it before it answers |
| 50 to 220 | 0 to 85% | First pass: the proxy tries each validator once, equally many in each slot, in an order of its own |
| 150 | 50% | Later tickets are refused |
| 220 to 240 | 85 to 95% | The proxy spreads its remaining retries over this time, then retries whoever returns. A second proxy serves the missing validators too. |
| 246 | 98% | The sender has its outcome, by its own clock, or earlier once all have acknowledged |
| 250 | 100% | The half-lottery point |

A recipient verifies and stores a ticket before it signs an acknowledgement. After the half-lottery point it fetches what it lacks from three peers. Only the ticket's proxy and seven fallbacks may forward it. A retry first asks for the acknowledgement by ID, and has a capped rate, so a backlog adds almost no traffic. The sender believes only signed acknowledgements, and moves to the next fallback if its proxy fails or falls behind.

### Porting to a chain

- Implement `ChainView` from finalized state. It assumes that an epoch never changes, so forks need new code.
- Check contexts against recent blocks, and put the genesis hash in the ALPN.
- Add bitfield assurances (CE 141), block announcements (UP 0), audits and judgements (CE 144, 145) and block production.
- Look up code and preimages in the service's state, run PVM authorizers and remove the native programs. A package may then have several reports.
- Admit one report per core at a time, with a signing window of 8 slots.

### Memory budgets

| Memory budget | Default, MiB |
|---|---|
| Packages being guaranteed (`package_memory_mib`) | 1,024 |
| Signed packages (`cache_mib`) | 256 |
| Shards that are early, queued at a relay, or waiting for their fsync | 384 |
| Replies to reads, and the validator's own fetches | 512 |
| QUIC buffers of validators and of clients | 640 |
| JSON-RPC requests, submissions and reads, and their fetches | 1,024 |
| The store's write buffer and recent entry heads | 40 |
| **Sum** | **3,880** |
| Each of at most four PVM workers, paused ones included | 1,050 |

An ordinary program's worker takes under 300 MiB, and returns it when its work item ends. Connections and code take about 100 MiB more. Freed memory is kept for reuse, so the resident size stays at its peak.

### Failover

The client moves to another guarantor when one refuses, is lost, sends an invalid status or stops advancing. It gives a running refine or scatter a slot, and a queued package half a slot. After a rotation it lets running attempts finish and sends further ones to the new group. After the signing window it looks for the guarantee and collects a receipt.

### Dashboard surveys

Only guarantors receive assurances, so a validator *surveys* its peers for their disks' state and for their shards of unconfirmed packages. The answers are the peers' word, not a certificate. While the page is open, a survey runs about once a second, or every 6 s at 1,023 validators. Otherwise it runs every V/2 seconds. One survey covers 65,536 / V packages and at most 512, the selected cell first, so most cells of a large network stay *Guaranteed, quorum unknown*. Only a guarantor knows when the quorum came: on other validators, *Certified* can hide a quorum that was late between two surveys.

### Other limits

- A validator stores at most 6 reports of one group per slot of the rotation, plus 24.
- A validator closes slots every max(4, V/8) slots, and sooner while a builder waits for an outcome.
- A validator creates all its threads when it starts, 26 at most by default, and codes one package on at most five CPUs.
- Peers that are not validators get 1,024 connections and 128 MiB of buffers in all. Past those limits, the least recently used connection, or the one with the most old bytes, is closed. Each has 64 concurrent streams, and a validator 256. A connection buffers 48 MiB, and a stream 16 MiB. A stream is reset after 30 s without its kind byte.
- An acceptor of CE 241 waits for the guarantee for one slot or 6 s, whichever is longer. If that stream fails, the guarantor sends CE 204.
- The authority signs nothing without a quorum, or if its clock differs from theirs by more than an epoch (or 10 s, if epochs are shorter). It logs an invalid edit and keeps the last valid state.
- A package that was never certified can keep a successor incomplete until it expires, if its predecessor has stopped. `--ignore-incomplete-successors` disables the check, for that case or to remove a stolen key; keep the replaced validators running then.
- An install from packages also needs `CARGO_PROFILE_RELEASE_LTO=thin`.
- Once two thirds have answered, `status` waits twice as long again plus 500 ms, and lists the rest as unreachable.
- A sample supports one epoch, and only faults that kill, pause, partition, mute, delay or throttle. It supports no relays, `on = "signed"`, `fallback_cores`, `resend` or `zipf`.
- A builder takes another host's package to be available an eighth of a slot after a validator lists it.
