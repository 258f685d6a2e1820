# Guarantees signed after their window

## The problem

JAM's guarantee signature covers the report hash and no slot. On a chain, inclusion in a block supplies the
time. Without one, two validators that had core 0 in slot 4 signed in slot 604, pushed the shards, and got a
receipt that verified. Refusing late pushes is easy. The hard part is backfill: a validator with an empty
disk must accept old guarantees, and a faulty peer can list one that it signed a moment ago.

## First design: store everything, assure only what was witnessed (e6fbad5)

Each record had a flag that said whether the guarantee had arrived in its distribution window. A holder
without the flag assured only if the client showed it assurances from more than a third of the validators.
Backfill cost nothing extra, which was the attraction.

It needed a new record format, a second assurance stream, a second quota for history, and a sampled exemption
from that quota. And it was wrong, because witnesses only ever get fewer. In
`late_guarantee_gets_no_certificate_by_backfill` every honest validator is wiped in turn. The real report and
the forgery then both had no witness, and the package was `Disputed`. Failure mode 6 failed too: a repaired
shard got no assurance.

## Chosen: store a late guarantee only when more than a third hold it

"Holds" then implies "an honest validator saw it in time", by induction, and survives any number of wipes and
replacements. The flag, the second stream and the second quota are gone, and the record format is unchanged.
The same rule lets a report past its group's quota, so a pair that fills the quota cannot crowd out a
certified report.

The cost is a poll of at least 342 validators. I had rejected it at first on this calculation: 36 bytes per
guarantee to each of them is 12 KB, twelve times a small shard. But listings of settled slots are almost
always equal, so a request names a slot's run of entries by its ends and a digest, in 100 bytes. A batch of
1,024 guarantees at full load is four such spans, so the poll is about 130 bytes of payload and a third of a
request per guarantee, and the peers read only their index. Only a span that fails is asked for again entry by
entry. These figures are calculated, not measured.

Earlier keys of an index count as holders. Otherwise successors that all start late would see no holders, drop
the history, and call themselves complete. The price is that "at most a third are faulty" must hold for the
indices over a retention window, not only for the keys of one epoch.

A validator whose clock is unconfirmed now refuses pushes, where it used to store them unsigned: by a clock
that is far behind, every old window is open.

The threshold was first V minus the quorum plus one, which is exactly a third. At six validators the signing
pair then confirmed its own forgery, in 39 of 3,600 seeds.

## The disk

A current pair could also sign without limit. An assurer now accepts 6 reports per slot of a rotation plus 24
from one group, 84 at the default rotation where an ordinary rollup has 10. That is above what three
independent admission limiters let an honest group sign.
