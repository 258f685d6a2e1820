# Leads from a review of the store and of the ledger's node code

These come from reading the code. None has been reproduced. The worst are first.

The first five, and those on `Driver::open` and `View`, are [fixed](../ledger-gate.md#fixes). A very large snapshot can still exceed its timeouts on a slow link.

## The signer does not enforce the rule Assure

`node/src/signer.rs` calls `request_assurance`, gives the result to the probe, and signs whatever it is. Validators of release 0.3.0 do not know the rule either. A receipt can therefore form for an entry that the ledger drops, or whose slot it closes. No answer uses the ledger yet, but its events are kept for two retention periods. The release that starts to use them must not trust a drop or a closing from before the rule was enforced by a quorum.

## A known local loss becomes a denial or a seal

`node/src/custody/entries.rs` refuses to deny only while the index has a row with damage.

- `find_entry` returns `false` after a start that has found entries missing (`has_lost_records`), and for a record that a read error hid from the scan of its section (`is_partly_scanned`). In the first case custody reopens its own slots, but the ledger denies at once.
- `list_entries` omits a report whose shard or head is known to be damaged. After a restart, the validator seals the slot of an unregistered report that it has assured.

Each such validator uses one of the 341 faults that `docs/ledger.md` allows. A temporary read error need not cost one. Holdings would need a third state, which neither holds nor seals.

## Any validator can delay a block through `GetInherited`

`encode_inherited` in `node/src/ledger/server.rs` serves every validator, not only the successor. It copies the holdings (up to 2^17 entries) under their mutex, which each assurance takes on the executor. It then keeps the state's read lock during one disk lookup for each pending entry, and the driver cannot commit meanwhile. Serving only the successor, and reading the disk outside the lock, would end that.

## A peer's requests for snapshots have no rate limit

`encode_update` builds a snapshot on the driver for each request, and encodes it anew. Each peer has one in progress, so 341 faulty validators keep 341 copies in memory while they do not read, and keep the driver copying. One encoded snapshot for each head, shared by all replies, would bound both. A snapshot must also be sent within `MESSAGE_TIMEOUT` (15 s) and start within `PEER_REQUEST_TIMEOUT` (5 s), which a state near `MAX_REPLY_LEN` cannot do on a slow link.

## A faulty predecessor can supply 256 MiB of entries

`fetch_inherited` in `node/src/ledger/holdings.rs` accepts about two million invented entries. They stay in memory until blocks decide them, `prune` visits all of them at each block under the holdings' mutex, and the successor seals no slot that has one. Entries anchored at or after the term's start are accepted too, and those of a distant slot are never pruned.

## A dropped parent is no longer found by a restart

`node/src/custody/parents.rs` removes a parent from the saved search when its attempts end, or when more than `2 * MAX_PENDING_COUNT` wait. Release 0.3.0 searched all slots at each start, and so tried again. Now this holder lacks the package until the chunk count falls. The count can also hide the loss of a small file behind the chunks that were written after the last save.

## Smaller ones

- `Driver::open` stops at a record that it cannot decode, but asks for no checkpoint. Votes are then appended after that record, and the next start does not replay them. It takes a change of `Record`'s encoding between releases.
- `has_lost_records` scans the end of a section with the writer's lock. After a rebuild of the index, that delays the appends of a running validator.
- Between the end of a rebuild and `verify_checkpoint`, the store accepts a new checkpoint. A crash after such a save would hide a loss. No caller was found that saves in that interval.
- A scrub step ignores `byte_limit` while it searches a damaged stretch for the next frame, which can be most of a section.
- `View` says that `holdings` is locked first, but the replica and `encode_inherited` lock it while they read `state`. No deadlock follows, because the only writer is the replica and other threads use `read_recursive`. A plain `read` under `holdings` on another thread would deadlock.
- A slow reply to `GetEvents` holds its peer's turn, so that peer's `GetUpdate` can be refused after 5 s.
