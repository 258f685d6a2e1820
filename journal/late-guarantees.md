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
request per guarantee, and the peers read only their index. Only a span that fails is split and asked for
again. These figures are calculated, not measured.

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

## A regression: recovery from a large outage

In `outage.toml`, 340 of 1,023 validators return at slot 26, and slots 34 to 43 must be on time again. Each row is
one run on 8 machines of 8 cores, with 14,960 packages offered. Every invariant held in each.

| Commit | Change | Receipts | On time in slots 34-43 | CPU-s per slot |
|---|---|---|---|---|
| e1ce96c | Control, without RPC and monitor | 12,723 | 100% | 151 |
| a849c27 | Unpaced confirmation, also before a restarted validator signs | 6,710 | 0% | 194 |
| cf5d8b1 | No poll before signing, one poll per 3 s, failed spans split in 32 | 9,564 | 0% | 198 |
| 5b0394a, reverted | Also: start-up covers only signable anchors, and requests have 256 hashes | 10,272 | 0% | 200 |
| The same | Without the monitor's pings | 10,657 | 0% | 193 |
| The same | Passes wait up to 16 slots under overload, not 3 | 12,631 | 40% of `light` | 196 |
| The same | Both of these | 12,706 | 7% of `light` | 188 |

At cf5d8b1, restarted validators were still `Syncing` in slot 34, the others were overloaded, and the median light
package waited 17 s for its quorum. I took the polls for the whole cause, and they were only part of it. I then tried
switches one by one, without a profile.

Counting streams by kind and slot took one run. Live traffic is 53,000 streams per slot. From slot 34 on there were
also 130,000 to 210,000 poll queries and up to 190,000 surveys.

- **A page was polled many times.** Its guarantees counted as supplied only after their poll, which waited 3 s for its
  turn. After 1 s the other listers were asked for the same guarantees, and each copy had its own poll.
- **Spans failed without any fault.** A span left out the entries that the validator already held, so it matched
  nobody's listing, and was split only after all 1,022 had said so.
- **Deferring the recent pass was an amplifier.** After six slots every validator was unsynced. Its imports then had
  to ask peers, and a slow sample ended in a survey of all validators.

A page now has one poll, its spans include the held entries, and 48 answers decide a split. The newest six slots are
never deferred. `overload.md` has the pacing and the runs.

## Three empty listings

The settled pass took the word of three synced peers, so three faulty ones made it skip a page until the sweep. It
now needs a weight of 4V/3: more than a faulty third at 3 each, plus the unsynced validators outside a quorum at 1.
The cap of 40 is 14 synced peers. To keep its cost, the pass runs every 10 slots instead of 4, and peers with an equal
page answer with two bytes (CE 252). Certainty at 1,023 would take 682 answers per page, and was not built.

## Superseded

Seals have replaced the confirmation poll, the page digests and the weights. See `closed-slots.md`.
