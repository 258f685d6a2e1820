# `--verify`, or a rebuilt progress, makes a late archive fail new followers

An independent tester of the clients found it. A follower without `--from-slot` failed on event 0 of an archive that starts with a gap, and the writer reported intact packages as lost.

**Causes.** A verification cleared the stored gaps, from which followers take their start, until it had found them again. And a writer without progress took one missing record for a gap up to the validators' first event.

**Fix.** A gap stays lost while it is pending, and leaves only when its events are verified. The writer searches for a gap's end among the records.

**Cost.** A store has no listing, and a late archive's gap can have millions of events. So the search reads 128 evenly spaced records, and repeats that before the first one that exists. It can miss a run of records that is shorter than its step and lies between two gaps. That run then counts as lost until `--verify`, as all did before.

**Tests.** `late_archive_keeps_its_start_in_a_verification_and_without_its_progress`, and `archive/test_late_archive_loses_its_start.py`.
