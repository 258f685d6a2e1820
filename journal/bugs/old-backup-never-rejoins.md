# A validator that had missed three replacements never rejoined

An independent tester of the operator's tools found it with an old backup: `ledger/test_old_backup_never_rejoins.py`. Another saw it on a validator that was only down during a `network recover` of three of six keys. It stayed at its old head, and logged nothing.

**Cause.** A validator with a head took records only from more than a third of the roster that it knew, or from a bootstrap peer.

**Fix.** Validators keep the heads that prove replacements, and a third of the known roster suffices for the records of a recovery. [roster-proofs.md](../roster-proofs.md) has the options and what remains. A validator that still lacks a proof logs a warning that names `bootstrap_peers`.

**Tests.** `ledger_recovery::rejoin::validator_and_client_learn_the_schedule_from_the_last_validators_that_they_know` fails without the fix. `ledger_recovery::validator_that_is_down_during_a_recovery_rejoins` covers the second case.

**Cost.** A new request and a new state file, which release 0.4.0 refuses and ignores. Each node compares the rosters once per epoch.
