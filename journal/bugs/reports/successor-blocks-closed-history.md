# A successor's unclosed slots stop `follow` for closed ones too

- **Kind:** a stall, new since successors deny nothing of their predecessors' unclosed slots. It gives no wrong answer.
- **Promise:** with a third down, followers return the packages whose slots had closed before the outage (docs/guarantees.md). The same page says that a successor counts as down for listings until it has closed its predecessor's slots, so this is at the edge of a stated limit.
- **Trigger:** a validator of six crashes and is replaced, without `lost_predecessor`. Two others stop 12 slots after the takeover, when the successor has no unsynced slot and no missing shard.

**Got:** for 150 slots, a new `follow` did not return a package that was certified over 60 slots before the takeover. It does without that change, with `lost_predecessor`, or if the two stop 60 slots after the takeover. In a similar run, Python's follower returned its first package.

**Cause, by the code:** the successor cannot close the last slots during the outage, so it calls them unsynced. `run_unconfirmed_poll` in crates/client/src/follow/mod.rs returns at the first range whose listing fails, before it checks the candidates of the earlier ranges. That poll moves no boundary and denies nothing.
