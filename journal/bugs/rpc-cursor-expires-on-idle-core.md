# A JSON-RPC cursor expired on an idle core

An independent tester of the clients' recorded histories saw it in a run. It has no script.

**Cause.** Only packages carried a cursor, so a subscriber's newest one was as old as its last package.

**Fix.** With `include_idle_cursors`, the subscription also sends `{cursor}` whenever that moves. It is not the default, because existing subscribers read `guarantee` from every item. Without it they get an error, and skip nothing.

**Test.** `cursor_of_an_idle_core_reaches_the_subscriber`.

**Cost.** One item every four slots.
