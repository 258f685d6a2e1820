# The first replacement ignored the holders

An independent tester of the operator's tools found it, with `handover/test_first_replacement_ignores_holders.py`. While one of six validators refilled its disk, the authority replaced another, which left 4 holders with a quorum of 5.

**Cause.** `limit_target` counted holders only while another handover was running.

**Fix.** It counts them for every replacement of a reachable validator. `--ignore-incomplete-successors` still skips the count.

**Test.** `first_replacement_waits_for_a_refilling_or_stopped_validator`.

**Cost.** With six validators, a reachable one is not replaced while any other is down or incomplete. `--dry-run` assumes that this ends in the time that it assumes for a handover. The black-box profiles with schedule changes replace validators at a fixed slot, amid faults. They now pass that option, which keeps their timing.
