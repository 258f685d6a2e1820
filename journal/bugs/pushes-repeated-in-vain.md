# Pushes to syncing and slow validators are repeated in vain

The project's own runs of `repair-full-count` on 32 machines showed it. With af91460f there were up to 570,000 pushes per slot after a return, where 348,000 are needed. With 340 down, one machine that had lost half its CPU time coincided with three slots whose median package took 9 to 12 s.

**Cause.** The plan treated every push without an assurance as lost.

- A syncing validator stores its shard and refuses to sign. Its owner repeated the push after 30 ms and then at doubling delays, and both backups joined in. That emptied the retry budget, which lost pushes need. A refused early push was also sent again in full at once.
- A late push was taken over by both backups, although the owner was as healthy as they were. With a bare quorum, the slowest machine therefore got several times the pushes of the others.

**Fix** (`distribution/plan.rs` and `refusals.rs`).

- A push that was refused as `Syncing` or `DiskFull` is repeated after a sixth of a slot or more, later under load, and from the deferrable half of the budget. After the quorum it is repeated only if the shard is not stored, and then about twice.
- Only the signer's `Syncing` has a retry time, and the signer follows the commit. That tells a stored shard from one that an unconfirmed clock has refused, also on validators of 0.4.0.
- A backup compares each other sender's share of unassured validators with its own. Unless that share is larger by three standard deviations, the assurers are the cause, and it leaves them to that sender: until half a slot after they are overdue before the quorum, and for good after it.

**Tests.** `refused_pushes.rs` in the simulation, with 45 validators and one package.

| Case | Before | After |
|---|---|---|
| 13 are syncing: pushes, of which 42 are needed | 224 | 42 |
| 18 stall for a second, and the quorum needs them: repeated pushes | 90 | At most 18 |

Two further tests guard against too few retries: a shard that was not stored, and a quorum that needs syncing validators.

**Cost.** A quorum that needs a syncing validator comes up to half a slot after its sync. While some of a backup's own third do not assure, a faulty guarantor can leave a few shards of its third to repair: about 30 if 113 of each third do not.

**Options that were dropped.**

- A new reason for "stored". Validators of 0.4.0 would not send it, and an upgrade is when validators sync.
- Forwarding refusals to the co-guarantors. Earlier releases refuse an unknown update, and a faulty guarantor's claim would need the same bound as the comparison.
- Remembering refusals across packages. A guarantor has one package per slot and a sync lasts two, so it would learn too late.

## Other retries that were read
| Retry | Result |
|---|---|
| `widen_every` in `custody` | Bounded at 16, 24 and 96 requests. Unchanged. |
| Catch-up pushes at a return | Only to validators that were down for under two slots. The rules above apply. |
| Handshakes | 291,000 dials followed the return of 340, and 290,000 are needed. They are not multiplied, but take most of the CPU time of a slot. |
| Rounds of floors | See `restart-polls-are-slow.md`. |
| The owner's repeat of an overdue call | Unchanged. It doubles the pushes to a slow validator, but a call has no acknowledgement that would tell a late one from a lost one. |
| The ledger's messages | Unchanged. Each is sent up to four times, 150 ms apart or more, whatever the load. |

## On 32 machines
These are thousands of pushes per slot in `repair-full-count`, one run each. Repair and the ledger changed too, and the machines of the first run were slower.

| Slots | Needed | af91460f | With the fix |
|---|---|---|---|
| 7 to 21, with 340 down | 231 | 246 to 274 | 230 to 240 |
| 3, just after the crash | 231 | 512 | 561 |
| 22 to 26, the return | 348 | 394 to 548 | 413 to 574 |
| 44 to 48, after the loss of 337 disks | 348 | 378 to 548 | 366 to 578 |

So the duplicates of a bare quorum are gone, but **the peaks of a return are not**. In the peak slots the validators also stored 530,000 to 570,000 shards, so those pushes were not refused. They are probably the deferred shards that an unconfirmed clock had refused, and repeats of overdue calls on saturated machines. After the loss of the disks every package still got a receipt, but the median took 6 to 9 s for three slots, while 213,000 handshakes ran.
