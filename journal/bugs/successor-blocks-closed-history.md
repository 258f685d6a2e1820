# A successor's unclosed slots stopped `follow` for closed ones

An independent tester of ordering found it, with `handover/test_successor_blocks_closed_history.py`. With a third down soon after a takeover, Rust's follower returned no package, even of slots that had closed long before. It came from [an unreleased fix](successor-denies-unclosed-slots.md).

**Cause.** Without a quorum, the follower lists 256 slots at a time. The successor calls a range unsynced if it has not closed one of its predecessor's slots in it, and the poll ended at the first range that failed.

**Fix.** The follower finds the longest synced prefix of that range by binary search, and checks the candidates before its end. Later ones wait, since they may import from an unlisted slot. The successor's answers are unchanged.

**Cost.** A failed listing is followed by up to eight shorter ones, each of which can wait 5 s for validators that are down.

**Test.** `follower_returns_closed_history_while_a_successor_cannot_close_later_slots` fails without the fix.
