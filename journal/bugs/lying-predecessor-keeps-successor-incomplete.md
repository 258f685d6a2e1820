# A lying predecessor kept its successor incomplete

The black-box profile `liars-retired` found it. With dev builds on a loaded host, "successors of mocks rebuild their shards" failed in 2 of 5 runs. In the one that was watched, a successor kept four unsynced slots. It had inherited 145 exclusions, and still withdrew four reports that the two other validators that were examined had not withdrawn.

**Causes.** Both need a guarantee whose shards its signers withhold. Each lasted until that report expired or a client had it withdrawn.

- The predecessor says that it has excluded the report. The successor inherits that, and was incomplete until it could restore the report or saw an honest exclusion. The first needs shards, and the second a client that asks for the outcome.
- The predecessor claims the shard, and never supplies it. That claim alone made the shard recoverable, so it stayed missing. This fits the three missing shards in [an earlier run](../long-checks.md), but was shown only in the simulation.

**Fix.** A report of which fewer than R indices can hold a shard has no certificate, since R of its assurers would be honest. Silent and unreachable keys count as holders. Such a report no longer counts as an unconfirmed exclusion, and its shard counts as unrecoverable. It stays withdrawn, handover still asks for the shard, and no voting rule changes. The check then passed in 4 of 4 runs, with seeds 1 and 9109.

**Cost.** A successor polls all validators once per round while exclusions are unconfirmed. After more than a third of the disks are lost, it can be complete before it has copied a shard of a package that nobody can rebuild.

**Tests.** `false_exclusion_of_a_report_without_shards_does_not_keep_a_successor_incomplete` and `false_claim_to_the_only_shard_of_a_report_does_not_keep_a_successor_incomplete` fail without the fix.

**Open.** If false claims and true shards together reach R, any validator that lacks the shard stays incomplete. The claims look like those of honest holders whose transfers fail, and a timeout must not make a certified package count as unrecoverable. No fix was tried. `validator_becomes_complete_although_liars_claim_shards_of_an_uncertified_report` is the expected failure.
