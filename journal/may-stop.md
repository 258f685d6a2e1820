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
