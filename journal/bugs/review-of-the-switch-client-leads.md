# Review of the ledger's clients

## Problem

The ledger replaced the clients' tallies of seals by verified heads and events. A second reader searched bbe6e9fc for wrong final answers in the reader, `Expired`, "not found", `list`, both followers, finality proofs, the acceptance of schedule records, `network recover` and the example rollup. Up to a third of the validators were assumed to lie, and any one that a client asks to be stale or lying.

Every finding was **found by reading**, and describes b39dfeac. The [outcomes](#outcomes) were added later. Paths are relative to `crates/`, and counts are for 1,023 validators.

## Outcomes

All 14 findings were right, and are closed. Each test below failed without its fix, in virtual time. They are in `simulation/tests/it`, apart from the example's in `client/tests/it/rollup.rs`.

| | Outcome | Test |
|---|---|---|
| 1 | Fixed. `--from-slot` defaults to 1 and is not required, so the commands of 0.3.0 still work on a network that is younger than its retention. A sequencer reads the final order before its first block. | `empty_directory_starts_no_second_chain_…` |
| 2 | Fixed, as the next section says. | `three_liars_with_a_forged_head_…` (a client and a validator), `future_validators_show_no_false_head`, `retired_validators_prove_no_record_…` |
| 3 | Fixed as proposed. | `recovery_does_not_count_a_voter_whose_later_head_it_cannot_fetch` |
| 4 | Fixed as proposed. `verify --online` prints `is_event_confirmed`. | `retired_keys_forge_no_proof_of_a_later_package` |
| 5 | Fixed as proposed. | `invented_entry_does_not_list_the_package_of_another_core` |
| 6 | Fixed. A repeated run sends the saved blocks alone if their voters have a quorum, since validators take at most 16 in a row. It refuses if they do not follow the fetched head. | `repeated_recovery_sends_the_same_block` |
| 7 | The guide states it, and the example submits the block again. `follow_ledger` is unchanged: an error at each `Undecided` event would let one faulty leader stop every follower. | `sequencer_repeats_a_block_that_has_a_receipt_…` |
| 8 | Fixed as proposed. The test uses a correct mapping, which is ignored too. | `child_that_imports_by_package_hash_is_no_block` |
| 9 | Fixed. The same race existed between the head and the *listing* of an open slot, so a follower that has listed a slot near its expiry now asks all validators for their heads. Two versions of that test passed without the fix: validators list a slot until they delete it, so the race needs a follower that is suspended in its poll. | `slot_that_expires_before_its_events_…`, `slot_that_expires_before_its_listings_…` |
| 10 | Fixed. With a ledger, a denial removes a position only once its slot's events show it closed without an entry. | `package_that_expires_while_pending_is_an_error_without_its_events` |
| 11 | Fixed as proposed. A voter that has refetched the head after losing its disk looks like one without a lock, so `ledger.md` counts it with the liars. | `recovery_does_not_count_a_voter_with_an_empty_disk`, `recovery_needs_enough_voters_of_the_roster_…` |
| 12 | The timeout is removed, and the changelog states the wait. No test runs the example on a backlog. | |
| 13 | Fixed, also for the sample of six stale heads. | `lying_bootstrap_peers_do_not_withhold_a_late_decision` |
| 14 | Fixed as proposed, and the rest is a stated limit: if the retired roster's own addresses lie, nothing tells a client the time. Each client pays three handshakes once, and those connections idle for 300 s. Three tests of dial counts now start after that, and the load of 5,000 followers was not measured again. | `retired_keys_show_no_false_head_to_a_client_with_a_slow_clock` |

### Records of a retired authority key

The proposed fix, to accept unknown signers once no page of the sample has known ones, leaves the 1 in 729 samples that have only liars, and more if liars answer first.

| Option | Verdict |
|---|---|
| Always require known signers | A new client could not start once half of `network.json` is replaced. |
| Ask the whole known roster before accepting unknown signers | The strongest, but each such client would dial at least 342 validators, and wait for the stopped ones. |
| Ask 24 for up to 3 s, and the whole roster only if pages contradict each other | Chosen. A client that reaches only its bootstrap peer waits about 4 s in place of 1 s, once (calculated). |
| Refuse if two pages have only unknown signers | One liar could then lock out every client with an old `network.json`. The page with more senders wins, which `guarantees.md` states. |

Three senders no longer replace known signers for a validator that has a head. The review missed one variant: "known" meant the roster of the head's own epoch, so retired validator keys proved a record to a client that knew their successors. It is now the present roster, or a later one that the head names.

## Findings, worst first

### 1. The example rollup has two chains once its first block has expired

Found by reading. No validator has to lie. `client/examples/rollup/checkpoint.rs:82`, `sequencer.rs:32-39`, `follower.rs:48`.

A directory without a checkpoint follows from slot 0, which means the oldest retained slot. A sequencer submits its block before it reads the final order.

1. The rollup runs for longer than retention.
2. A standby sequencer starts with an empty `--dir`, and submits its own block 0.
3. That block is now the first retained child of the genesis state. The standby applies it and builds a second chain.
4. Old followers stay on the first chain, and new ones apply the second. Nobody gets an error, because the guard "block 0 has expired" applies only while the height is 0.

A failover inside retention has a similar effect later. The standby submits a losing block at each height, and those outlast the winners. A late follower applies the losing block 0, and waits for ever.

**Fix.** Make the first anchor slot part of the rollup's identity: require `--from-slot`, and pass it to `LedgerCursor::new`. A start after its expiry then fails with `ExpiredLedgerCursor`.

### 2. A retired authority key takes over a client that knows the present roster

Found by reading. `client/src/ledger/head.rs:302` and `330`, `recovery/src/record_search.rs:104`, `recovery/src/schedule.rs:72`.

The record of a rotation starts at the schedule's end, about 24 epochs ahead, and a client prefetches 4. So every new client has missed the rotation, and so has every running one for most of a day.

1. A liar answers any read with a header whose `voter_epoch` is far ahead. The client searches for that epoch's record.
2. Three of the six sampled validators lie and answer first. With a third lying, the sample has three in 233 of 729 searches (32%). They send a record of the retired key, and a head that its appointees have signed.
3. A client never sets `needs_known_signers`, and three senders would switch it off anyway. It takes the record.
4. `has_present_signers` accepts any later roster, although it shares no key with the present one.
5. That head outranks every true one, so the client refuses all correct validators. It takes false `Expired` answers and a false final order until it restarts.

`guarantees.md` names "the first three to answer", but neither the probability nor that a liar can start the search. `ledger.md` says that a header needs 683 signers of the present roster. The deleted `wait_for_contradiction` ended a gateway that had a false record, and nothing replaces it.

**Fix.** At line 330, count the present signers for a later roster too, and call `sync_clock` if they are too few. For records, first require `has_known_signers` of every page, however many have sent it. Accept other signers only after no page has had such a proof.

### 3. `network recover` builds on a lower head if it cannot fetch the highest

Found by reading. No validator has to lie. `client/src/authority/recovery.rs:233-243`.

1. Block H is final, and clients have read it. The answering voters that precommitted it have it as their head, so they report no lock for it. The others are at H - 1 without a lock.
2. `fetch_state` fails for each of the former. The transfer takes over 60 s, the validator restarts, or the client lacks a record that H carries.
3. The loop takes H - 1 without a warning, and `check_voter_count` still counts the voters at H.
4. The authority signs another block H. `confirm_halt` accepts it, because no height exceeds H.

The certifications of H are then undone or reordered. It needs few voters at H, so it is likeliest near the minimum of 341. The argument that 341 voters include a member of every quorum fails for a voter whose answer is discarded.

**Fix.** Do not count a voter whose `position` is above the fetched head, and log it. A liar then only removes itself.

### 4. Retired validator keys forge a finality proof of a present package, also for `verify --online`

Found by reading. `ledger/src/history/finality.rs:101-113`, `cli/src/commands/verify.rs:120-126`.

Nothing relates the event to `voter_epoch`. With 683 retired keys of the first roster, a forger signs a header of epoch 0 whose event has today's anchor slot, and any hashes, height and index. `verify` prints `is_valid` and `is_authority_confirmed` as true. `--records` and `--online` change nothing, because they confirm only who voted in epoch 0.

`ledger.md` says that this is "like a receipt". But those keys can forge a receipt only for an anchor slot of their own term (`protocol/src/certificate.rs:124`).

**Fix.** Refuse an event whose anchor slot is in an epoch after `voter_epoch`. A certified entry is listed by the parent block, whose time gives that epoch. With `--online`, also compare the event with `fetch_slot_events` while validators keep it, since the forger can still state an old anchor slot.

### 5. One faulty leader makes `list` return another core's package

Found by reading. `client/src/listing.rs:223`.

1. A leader registers an invented entry of core 1, with the anchor slot and the report hash of a real package of core 2.
2. Nobody denies it before its slot is settled, and by then it is listed only every 16 blocks. The slot closes first, so it gets an `Undecided` event.
3. `list_retained` fetches the guarantee by its position alone. `list --core 1` prints the package of core 2, with `is_certified` true.

That lasts until the entry is dropped. If the liars abstain and one correct validator is down, it lasts until retention ends. `list_range` and the follower both check the core.

**Fix.** `guarantees.retain(|guarantee| guarantee.core() == core)`.

### 6. A repeated `network recover` can sign a second block at one height

Found by reading. `client/src/authority/recovery.rs:100-126`.

The signed blocks are not saved, and the saved records are not read again. Run 1 reaches a few validators and is interrupted, and those are down during run 2. Run 2 signs another time. In a later epoch, or after an edit, it can also sign other records (`plan.rs:107`). Both branches are final, and validators with different records never merge. The guide says that the command may be repeated.

**Fix.** Save the blocks before they are sent, and send the saved ones again if they extend the fetched head.

### 7. `follow_ledger` omits a package that has a receipt, without an error

Found by reading. `client/src/ledger/follower.rs:159` and `193`.

A receipt's entry can stay pending until it expires: its group has exceeded the quota, or it is from 0.3.0 and has fewer than 683 holders. `follow` then fails with `ExpiredCursor`. `follow_ledger` passes the `Undecided` event and says nothing. The order is still the same for all, but the example's sequencer has its receipt and waits for ever (`sequencer.rs:59`), and so does each follower that needs that block.

**Fix.** State it in the builder guide. Let the sequencer submit the block again if its slot has closed and `fetch_verdict` is still `Pending`.

### 8. The example's followers can disagree on a false mapping

Found by reading. `client/examples/rollup/follower.rs:122`, `client/src/audit.rs:127-133` and `236`.

A sequencer imports by package hash, and two colluding guarantors map that hash to another root. While the parent is retained, an audit gives `FalseMapping`, and the follower skips the block. After the parent's expiry, the audit succeeds with an unverified dependency, which the example ignores. A late follower applies the block.

**Fix.** In `get_height`, ignore a report whose `sr_lookup` is not empty. The sequencer imports only by root.

### 9. `follow` can skip the slot that expires during its first poll

Found by reading. `client/src/follow/polls.rs:170` and `325-329`.

`check_boundary` uses one head, and `read_closed_slots` may get a later one. If that head has closed the cursor's slot by retention before its reports were registered, the slot has no events, and the boundary passes it without `ExpiredCursor`. It needs a resumed cursor at the oldest retained slot, in the first blocks after an upgrade or on a core whose slots do not close.

**Fix.** Call `check_boundary` again with the `complete_start` of the decisions.

### 10. `follow` takes a settled slot's denials as final

Found by reading. `client/src/follow/polls.rs:443-444` and `295-298`.

Holders answer false for a pending entry of a settled slot, even if it has a receipt. `check_certified` allows for that, but `denied` does not. If the poll in which that slot expires cannot read its events, the position is removed without `ExpiredCursor`.

**Fix.** With a ledger, let only an event remove a waiting position.

### 11. The count of voters in a recovery is too generous

Found by reading. `client/src/authority/recovery.rs:95-99` and `305-308`.

- A voter with an empty or restored disk counts among the 341, although it has lost its lock. `ledger.md` names only voters that lie or still vote.
- The count covers only the voters of the next block. If the locked block starts another roster's epoch, that roster may have finalized more blocks without any answering voter.
- With fewer than 682 answers, a third of the validators can hide a final block. That is a documented limit, but the command does not print how many liars its result tolerates.

**Fix.** Do not count position zero, check the lower bound again after the locked block, and print the margin.

### 12. The example fails on an upgraded network

Found by reading. `client/examples/rollup/follower.rs:51-56`, `ledger/src/listing.rs:99-106`.

New reports precede the backlog in the final order, permanently. A new follower that audits those for 60 slots says that block 0 "has expired or was never certified", although it is retained. A sequencer whose last block is at the backlog's end waits until that has drained.

**Fix.** The first slot of finding 1 replaces the timeout. State the wait in the upgrade steps.

### 13. Three lying bootstrap peers withhold every late decision

Found by reading. `client/src/ledger/request.rs:140`, `events.rs:196`, `proof.rs:57`.

The sample of three always starts with the preferred validator and the bootstrap peers, so a retry asks the same ones. An entry that was certified after its slot closed stays `Pending`, `proof` waits until its expiry, and `follow` ends with `ExpiredCursor`.

**Fix.** Shuffle all peers but the first for these two samples.

### 14. A slow clock makes a retired roster the present one

Found by reading. `client/src/ledger/head.rs:264-272` and `330`.

`follow_ledger` and `fetch_slot_events` do not call `sync_clock` before their first head. If the local clock is in a retired roster's term, a bootstrap peer with 683 of its keys can show a false history that always looks recent. `list` and `follow` synchronize first.

**Fix.** Synchronize once before the first trusted head, and state the dependence on the clock in `ledger.md`.

## Wrong guesses

- **"A forger with fewer than a quorum of keys can make a proof."** Repeated signers and bits beyond the roster are refused. Each BLS key has a proof of its secret that is bound to its validator and the network. Leaves and nodes have different prefixes, and the summary fixes each path's length.
- **"A liar can omit an event and cause `Expired`."** A range must start before the slot, and must be full, end at the head or pass the closure. A withheld decision gives only `Pending`.
- **"A stale validator causes `LedgerFork`."** Each request requires the later of the cursor's head and the client's.
- **"A dropped invented entry makes a follower skip the real report."** The highest state counts, and the boundary waits for every followed core.
- **"A cursor of 0.3.0 repeats packages during the backlog."** Events are filtered by `is_finished`, and the boundary never falls. No repetition was found in either follower.
- **"'Not found' rests on a stale head."** It still needs two thirds of the validators. An old head only delays an expiry.

## Not reviewed

The order within a slot (`follow/order.rs`), the gateway, the authority's ordinary loop and the Python wrappers were not read, or only in part.
