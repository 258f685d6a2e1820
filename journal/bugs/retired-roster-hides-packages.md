# Retired validators on empty disks denied certified data

An independent tester of the known issues found it, with `schedule/test_retired_roster_hides_packages.py`. A new client that had only `network.json` got an empty listing and a 404.

**Cause.** The unanimous word of the last known record's validators proves that the schedule has ended. Honest validators on empty disks gave that word, closed every slot among themselves, and called their empty history synced.

**Fix.** A validator that starts after its last known record, with no entry and no closed slot, knows no history (`Seals::knows_history`). It refuses clients' seals and calls no listing synced. It closes slots only together with a peer that has closed one. So empty disks still sync after a real end of the schedule, as long as one validator kept its disk. Both clients, the RPC and the gateway then fail without any change.

Refusing every negative answer after the last record was rejected, because it ends complete listings after a real end.

**Tests.** `replaced_validators_on_empty_disks_deny_no_package` fails without the rule. `empty_disks_sync_after_the_schedule_has_ended_if_a_peer_kept_its_disk` checks its limit.

**Cost.** If all disks are lost after the schedule has ended, there is no final answer until the authority extends it.

**What remains.** If every validator of that record lies, or is restored from a backup that predates the later records, a client sees exactly what it sees after a real end. Only a second source, `--bootstrap-peer`, separates the cases. docs/guarantees.md states that trust.
