# Full disks on all validators lost events for good

The author of the event store noted it as a limit. A validator whose disk refuses writes keeps 131,072 events in memory, and leaves later ones to its peers. If all disks were full, nobody had those, so followers and proofs could not pass them. A backlog or a lying leader causes that many without any new package.

**Fix.** A validator with a full buffer claims no entry and seals no slot. An event needs the statements of two thirds, and so has as many validators that keep it. Blocks continue, because only they free space.

| Option | Why it lost |
|---|---|
| Stop voting | The ledger would wait for itself. |
| An unbounded buffer | One full disk would exhaust its validator's memory, by 7 GB a day at full load. |

**Test.** `ledger_events::full_disks_of_all_validators_lose_no_event`, with a buffer of four events. Without the fix, the validators never regain their events.

**Cost.** Such a validator counts as down for certifications and closures until its disk has room.

**What remains.** Buffered events are lost if all validators also restart before any has room, because a checkpoint on a full disk omits them. The end of a slot's retention needs no statement, and can add events. No scrub reads the event files, so damage is found only by a query.
