# With a third down, `follow` stops after about 4,096 packages of closed slots

- **Kind:** a follower stalls until a quorum returns. It skips nothing. `journal/bugs/follow-stops-with-third-down.md` names this limit, but the documents and the known issues do not.
- **Promise:** while a third of the validators are down, a package "waits unless its slot had closed before" (docs/builder-guide.md, docs/guarantees.md).
- **Trigger:** two cores have 5,400 certified packages in closed slots. Two of six validators stop, and a new follower starts.

**Got:** `follow` printed 4,297 and 4,161 of them within 60 s. In a similar run with 4,809 packages, it printed 4,286, while Python's follower and both clients' `list` returned all.

**Repeats:** 2 of 2 runs whose set-up succeeded. The control, with one validator down, passes. Release 5c6e8ca prints no package at all in this outage.

**Cause:** without a quorum the boundary stays, so each package enlarges the cursor, and `run_unconfirmed_poll` (crates/client/src/follow/mod.rs) lists nothing beyond `MAX_UNCONFIRMED_FINISHED_COUNT`. At two packages per slot, one core reaches that with 3.4 hours of history.
