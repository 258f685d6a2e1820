# The shards of a slow cosigner

## Problem
In the second run of `target-cadence` on 256 machines (1d960b26), 80% of the late blocks had one dead guarantor and one on a machine that lost 35 to 60% of its CPU time.
The healthy guarantor waited 150 to 820 ms for the second signature, and then up to 610 ms for the quorum, of which the slow member pushed half.
The takeover began only after twice the median reply time. It also took half of the shortfall, although no other guarantor was left for the rest.

## Options
| Option | Verdict |
|---|---|
| With one guarantor absent, the other two always push everything | Not built: 40% more pushes with 200 down |
| A slow member reports its timer lag | Not built: it needs a new group update, which 0.3.0 refuses |
| Take over when the member's assurances are late | A distant healthy member's first assurances take as long |
| **A late signature predicts a late scatter** | Chosen |

Distance delays a signature by at most one round trip between the two guarantors. If the second signature is 40 ms later than that, both others are slow or absent, and this guarantor pushes all small shards.
That holds for 3 s, because a slow machine still signs a light package on time. The duplicates draw on the retry budget, and stop once replies show an overload.
A guarantor whose only partner is overdue now also takes over the whole shortfall.

`guarantor_does_not_wait_for_the_shards_of_a_late_cosigner` requires a receipt within 660 ms in virtual time, and takes 956 without the rule. Its gain on real machines was not measured by itself.

**Possible cost:** `cadence-sample --sample-groups 3` at 0290e6e9, on a busy host, stored 11% duplicates. Earlier samples of one group had none. The cause was not traced to this rule or to the takeover of an unsigned guarantor.
That run passed, with a p99 of 541 ms for heavy packages and 316 for light ones.

## The margin was too small
On 256 machines the rule made 29% of the pushes duplicates. The run before it shows which waits predict a slow scatter. Rows are the first signer's longest wait for a second signature in the last 3 s, which includes their round trip, with 200 down.

| Longest wait, ms | Share of packages | From the guarantee to the receipt: p50, p90 | With a starved cosigner | Late |
|---|---|---|---|---|
| Below 100 | 60% | 204, 249 | 2% | 3 |
| 100 to 150 | 22% | 209, 266 | 4% | 1 |
| 150 to 200 | 10% | 216, 262 | 4% | 0 |
| 200 to 250 | 3.9% | 220, 271 | 10% | 3 |
| 250 to 300 | 1.7% | 227, 269 | 10% | 6 |
| 300 to 400 | 1.7% | 220, 278 | 21% | 12 |
| Above 400 | 0.9% | 302, 622 | 77% | 59 |

**Wrong guess:** that a healthy cosigner is at most 40 ms late. Uploads and refines of 900 KB differ by more, and one such package counted for six. The margin is now 200 ms beyond the round trip, which by this table covers about 3% of the packages. `slightly_late_cosigner_causes_no_duplicate_push` counts 22 pushes, and 34 with the old margin. In the next run on 256 machines, 6% of the pushes were duplicates.
