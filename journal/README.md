# Journal

Each entry records one decision: the problem, the options with their numbers, and what failed. An entry describes the code of its time.

| Directory | Contents |
|---|---|
| [bugs/](bugs/) | The cause and the fix of each bug. The name of its system test, if it has one, is usually the file's. |
| [bugs/reports/](bugs/reports/) | The first report of each bug that has a system test |
| [bugs/leads/](bugs/leads/) | What each review suspected, including what did not reproduce |

## Design and operation

- [No chain](no-chain.md)
- [The ledger](ledger.md)
- [The ledger's history of events](ledger-events.md)
- [Keys in errors, unexpanded paths and SIGHUP](operator-mistakes.md)
- [Certificates in place of bitfields](certificates.md)
- [Closed slots](closed-slots.md)
- [The outcome of a submission](outcomes.md)
- [Guarantees signed after their window](late-guarantees.md)
- [Withdrawing a report](withdrawal.md)
- [Handover, and knowing that it is complete](handover.md)
- [When a replaced validator may stop](may-stop.md)
- [A schedule that never ends](schedule-history.md)
- [Who may deny a package, or state the time](retired-rosters.md)
- [Slots never repeat](slots-never-repeat.md)
- [A shared clock error that outlasted its correction](clock-errors.md)
- [Announced addresses](announced-addresses.md)
- [Operations](operations.md)
- [Reports that repeat another package's keys](repeated-keys.md)
- [Imports by package hash](imports-by-hash.md)
- [Mappings that nobody verified](false-mappings.md)
- [Checking the ledger's rules](ledger-model.md)
- [The ledger's gate](ledger-gate.md)
- [The ledger's cost at full count](ledger-cost.md)
- [The switch to the ledger](ledger-switch.md)
- [Slow leaders of the ledger](slow-leaders.md)
- [Dead leaders of the ledger](dead-leaders.md)
- [Completeness follows the ledger](completeness.md)
- [Retention and expired roots on the ledger](retention.md)
- [The schedule in the ledger](ledger-schedule.md)
- [Listings, followers and `Expired` by the ledger](ledger-clients.md)
- [Reading the ledger, and its final order](final-order.md)
- [The EVM verifier](evm-verifier.md)
- [History beyond retention](archive.md)

## Guarantors and load

- [Admission beside a backlog](admission.md)
- [Refusing packages without a quorum](refusal-without-a-quorum.md)
- [One scheduler](scheduler.md)
- [At and past saturation](saturation.md)
- [Recovering from overload](overload.md)
- [An overload that outlasted its cause](overload-feedback.md)
- [Admission by budgets](budgets.md)
- [Fallback cores under load, and delayed leads](fallback.md)
- [Groups that need more than a slot per package](slow-groups.md)
- [One core per package](one-core-per-package.md)
- [From the end of refine to the receipt](waiting-signer.md)
- [PVM programs](pvm.md)
- [PVM programs in worker processes](pvm-workers.md)
- [Recovery after throttles](recovery-after-throttles.md)
- [The outage of a third of 1,023 validators](outage-at-full-count.md)
- [The direct path](direct-path.md)
- [Late timers on machines that are half idle](timer-lag.md)

## Bundles, shards and imports

- [Sharing a bundle: to both co-guarantors, or through one](sharing.md)
- [Lossy and slow paths under a bundle](bundle-paths.md)
- [The tail of the bundle transfer across regions](bundle-tail.md)
- [Bundles across regions, and with slow guarantors](bundles-across-regions.md)
- [Early scatter, and the order of work on a CPU](early-scatter.md)
- [One takeover rule, and what else shortens the scatter](takeover.md)
- [Push or pull](push-or-pull.md)
- [Push, and relays for small shards](shard-relay.md)
- [The collapse at 1,023 validators on one host](relay-backpressure.md)
- [Shards in batches beside QUIC](batch-streams.md)
- [One signature per assurance, or one per batch](batch-signatures.md)
- [Imports: whole segments or shards](segments-or-shards.md)
- [One transfer time until all three guarantors have the bundle](striped-imports.md)
- [Imports from assurers: liars, disks and slow CPUs](cold-imports.md)
- [Hedged fetch: fixed or adaptive over-asking](hedged-fetch.md)
- [Imports from slow and distant sources](slow-sources.md)
- [Assurances through a validator near the builder](aggregator.md)
- [Shards go through the nearest guarantor](shard-claims.md)
- [Direct pushes or relays, and validators that are down](direct-or-relayed.md)
- [The shards of a slow cosigner](slow-cosigner.md)
- [Shards go through the nearest guarantor](shard-claims.md)

## Storage

- [The store: sections and sorted runs](store.md)
- [What a start reads, and a lost index](background-scans.md)
- [The cost of storing a shard](group-commit.md)
- [Unreadable blocks](unreadable-blocks.md)
- [The network repairs a package once](repair.md)
- [Repair under load](repair-under-load.md)
- [Repair on 32 machines](repair-on-32-machines.md)
- [The bytes and the index of 1.65 billion small entries](entry-size.md)
- [Publishing a file once instead of twice](transposed-publish.md)

## Tickets

- [Tickets: two million forwards without a burst](tickets.md)
- [Tickets when CPU time is short](ticket-batches.md)

## Transport

- [Transport](transport.md)
- [Stateless resets](stateless-resets.md)
- [QUIC library: our engine over quinn-proto, s2n-quic or stock quinn](quic-library.md)
- [Congestion control](congestion-control.md)
- [A stream per request, or one persistent stream per peer](persistent-streams.md)
- [Traffic scheduler](traffic-scheduler.md)
- [Parity on long streams](stream-parity.md)
- [Reordered packets](reordering.md)
- [Measured paths](measured-paths.md)
- [NAT rebinding](nat-rebinding.md)
- [Slow peers and stale congestion state](slow-peers.md)
- [Finding dead validators on an idle network](heartbeat.md)
- [One request layer, backoff, rate limiter and fan-out](typed-requests.md)
- [One loop asks peers](asking-peers.md)
- [Small shards as calls](datagram-calls.md)
- [Congestion control for short bursts](short-bursts.md)

## Clients and interfaces

- [Builder failover and fallback cores](failover.md)
- [Pipelining a rollup's blocks](chain-submitter.md)
- [Following a core, and checking its guarantors](follow.md)
- [The alt-DA gateway](gateway.md)
- [The HTTP port](rpc.md)
- [Budgets of the RPC server](rpc-budgets.md)
- [What the dashboard may claim](dashboard-evidence.md)
- [The builder's check and the follower in Python](python-check.md)
- [The Python package as bindings](python-bindings.md)
- [Reads on slow links and in crowds](slow-and-crowded-reads.md)
- [The time of one `fetch` or `submit`](command-start-up.md)
- [Independent clients](independent-clients.md)
- [A follower's order and its first slot](follower-order.md)
- [Showing the fewest holders, and deferring replacements by them](fewest-holders.md)
- [The receipt of a file of several packages](file-receipts.md)
- [Uploading and reading the parts of a file](file-uploads.md)
- [Puts that share a package](gateway-batches.md)
- [Commitments with one verdict](gateway-commitments.md)

## CPU, memory and measurements

- [Figures of earlier releases](earlier-figures.md)
- [Wake-ups and scans at full count](wake-ups.md)
- [The baseline](baseline.md)
- [The Reed-Solomon library](coding-library.md)
- [Multi-lane Blake2b](hashing.md)
- [The cost of Ed25519](signatures.md)
- [A faster availability specifier](specifier.md)
- [The network's CPU cost](network-cpu.md)
- [The executor's CPU time in 1,452-byte datagrams](executor-profile.md)
- [A validator's CPU time beside refine and the executor](validator-cpu.md)
- [Fresh memory](fresh-memory.md)
- [Reusing shard buffers](shard-buffers.md)
- [CPU time and latency at full count](full-count-cpu.md)
- [Memory and recovery of 1,023 validators on one host](one-host-at-full-count.md)
- [Sampling the full target on one host](sample.md)
- [The three-region target on 256 machines, and twice the load on 128](target-internet.md)
- [The tail of maximum packages](target-tail.md)
- [What the fixes to 5c6e8ca cost](cost-of-fixes.md)
- [Runs up to 6912f48](runs-up-to-6912f48.md)
- [The second target at full size](cadence-at-full-size.md)
- [Maximum packages after the rebuild of the small packages' path](maximum-packages.md)
- [The cost of a package for each validator](package-cost.md)

## Tests and reviews

- [The checks of release 0.4.0](release-checks.md)
- [One runner for the system tests, and CI in parallel](system-tests.md)
- [Deterministic simulation and fuzzing](simulation.md)
- [The cost of a seed](seed-cost.md)
- [Faulty peers and long histories in the simulation](faulty-peers.md)
- [The random scenario checks final answers](final-answer-checks.md)
- [Fault injection](fault-injection.md)
- [The testbed's workload and checker](testbed.md)
- [An independent check of the promises](promise-check.md)
- [Checking final answers from outside](scripted-checks.md)
- [Checking the promises against validators that lie](mock-validators.md)
- [The long checks after the fixes to 5c6e8ca](long-checks.md)
- [A second person's check of the changed tests](changed-tests.md)
- [Rust tests that could fail now and then](intermittent-rust-tests.md)
- [Python and dashboard tests that could fail now and then](intermittent-python-tests.md)
- [Errors that turned into answers](dropped-errors.md)
- [A review against the specifications](specification-review.md)
- [A newcomer's read](design-read.md)
- [A shorter manual](manual.md)
- [The seeds that failed the ledger's gate](gate-seeds.md)
- [Running the checks on the switch to the ledger](switch-checks.md)
