Status: open

# `replaced_may_stop` outlived the successor's disk

An independent tester of the operator's procedures found it (`procedures/stale_may_stop`), after restoring a successor from a backup.

**Cause:** if a pass took over a second, CE 236 answered with the previous one, however old.

**Attempt:** that result counts only if no successor has restarted since its pass began. The script still failed in its one run with that change, for a reason that is not known.

**Cost:** one more round trip for such an answer. After a successor's restart, the answer is "still needed" for one pass.
