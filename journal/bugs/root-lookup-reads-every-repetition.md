# A lookup of a segments root read the row of every package that repeats it

An independent tester of the limits found it. With 30,000 packages of one root, a request for 1,024 keys took 2.5 s instead of 0.05.

**Cause.** The store collected all index rows of a key, and then took the newest four.

**Fix.** `Store::find_newest` reads the 32 rows that were appended last. It reads more only if those have fewer than four reports, or none that is retained, as after a backfill. A survey reads each index file only once it reaches that file's lowest anchor slot.

**Tests.** `a_lookup_of_a_repeated_key_reads_few_of_its_rows`, `backfilled_records_do_not_hide_a_retained_one_with_their_key` and `storage/test_root_lookup_reads_every_repetition.py`.

**Cost.** For a key with over 32 rows, the four reports are the newest of those rows, and may not be the newest of all. Rows are in order of their append, so an exact answer needs all of them, or another index format.

**Left.** For the same reason, a page of a survey (CE 225) still reads all rows of its key in the index files that span its slots.

**Measured.** With 5,000 packages and the debug binary, the request took 0.19 s for the common root and 0.10 s for the rare one. The unchanged system test did not get its 30,000 receipts within 600 s on the busy host, and neither did its control.

The unchanged reproduction and its control passed on d1940e06, on an idle host.
