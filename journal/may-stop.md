# When a replaced validator may stop

`status` took the successor's word that it was complete. That rested on polls in which a predecessor that was
down counted as holding nothing, and on a backfill that moved on after a timeout. In both
`replaced_validator_may_not_stop_…` tests, following the operator guide lost a certified package.

| Option | Why not |
|---|---|
| Count silence as "unknown" in the successor's polls | After the predecessor has rightly stopped, one guarantee without shards keeps the successor incomplete until it expires. It also cannot miss what it has never heard of. |
| The predecessor collects one assurance per shard (CE 206) | 137 million signatures at full load |
| Compare digests of slot ranges | The successor usually holds more, so the digests differ. |
| The predecessor names its shards, 512 per request, and the successor signs each page | Chosen |

A pass runs only when somebody asks (CE 236), and goes from the oldest shard to the newest. The successor copies in
the other direction, so an early pass costs one request. A whole pass at full load is 270,000 requests, and the
answer meanwhile is that of the last pass. That duration was not measured. A review found that this answer survived a successor that
was wiped and down, so it now counts only if the running pass has obtained a signature since the request, and the successors
and the predecessor's tenures are unchanged.

The predecessor waits for the end of the epoch after its last one, in which a certificate still accepts it and it can
still gain shards. The successor's statement covers expired packages, so the predecessor's clock decides no expiry. It did decide
when that epoch ends, so a pass now needs a time that two thirds confirm.

A faulty pair can give a shard to the predecessor alone, and the successor then excludes that report and never signs for
it. The predecessor drops such a shard from its statement once it has read the exclusion in the seals of a quorum.
If the validators are split, so that neither two thirds hold the report nor a quorum excludes it, the predecessor is needed
until that report expires (random seed 271, with two lying validators of six). Its assurance could still complete a
certificate, so releasing it on weaker evidence would cost P2 one holder.

## Shards that the successor never asked for

Five random seeds (2854, 6536, 7386, 7995 and 8002) left a predecessor running until expiry. It named a shard, the successor
had the guarantee, and nothing copied it. Repair hides this for every report that can be reconstructed.

- A predecessor stores shards for one epoch after its last, but the handover ended with its tenure. It now covers that epoch too,
  once the anchor slot has settled, so that it does not compete with pushes. Refusing those shards was no option, because a
  certificate accepts that predecessor.
- A shard whose reconstruction showed an invalid encoding did not start a handover, although the predecessor can supply it.

The first guess was a report that liars had split. The successor's reply, `ShardMissing`, ruled that out.

With several successors, a signature of one renewed the last pass for all. A pass now sends one page to each in turn, and the last
result counts only if every successor has signed since the request.

## On the ledger

The seals' exclusions are gone, and three exceptions with them. The predecessor still names its shards, but the successor decides which missing ones matter.

| Option | Why not |
|---|---|
| The predecessor looks each entry up in its ledger | It has left the mesh, so its head stops and nobody serves it events. This was built first for the condition that its key no longer votes. The first `status` then always said "needed", and a restarted predecessor never confirmed its head: 16 tests failed. |
| A timeout for undecided entries | A partition as long as the timeout would release a holder of a receipt's package. |
| The successor excuses a closed, uncertified report, and an undecided one that its quota has refused | Chosen. A lying successor could already sign for shards that it lacks. |

The successor must also be complete by the ledger's events, always. That replaced a poll of all validators and a guess at whether the predecessor's disk was its real one, which liars' claims could block. It records the release only once a later roster has signed its head, and it has inherited the undecided entries.

No test reaches the refusal by quota. A successor accepts twice the quota from its predecessor, and we found no placement of shards among nine validators that exceeds that and stays undecided.

Removing the seals had also removed a guard. In a halt, a successor, one validator that had been down and two liars were two thirds that listed nothing, although the predecessor had assured the package. `successor_does_not_deny_a_package_of_a_slot_that_it_has_not_closed` found it, and the guard is back.
