# A clock jump stops `list` while a third of the validators are down

It is open. An independent tester of the fixes for clock jumps found it with `jumps/jump_in_outage_stops_listing`, which is the expected failure. With two of six validators down, the clocks of the others jump, and `list` fails with "0 synced validators sent a listing". `fetch` works, and `list` recovers once the two return.

**Probable cause,** from the code. After the jump, `extend_recent` starts a new range, and the slots before it stay open without a quorum. A listing covers those slots, so `check_list_request` calls it unsynced on every validator.

**Designs.** These were checked against the code, and not built.

- *Call expired, open slots synced.* They include the last real slots before the jump, and on a refilled disk all overtaken slots. A listing could then omit a certified package without an error.
- *Remember the range that was compared before the jump.* It ends at least one slot before the jump, and a validator cannot tell skipped slots from slots that it missed. The listing still covers both.
- *Compare the gap with two thirds.* `custody/overtaken.rs` has such a pass, but only for slots that have expired by the confirmed time, and its result does not make a range synced. Changing that is the likely fix. It changes when a validator may deny a package, so it needs tests with liars and refilled disks, and was not attempted.

The failure is an explicit error, and loses no data.
