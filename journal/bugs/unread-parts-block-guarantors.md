# A client without a key stopped a core for the rest of a rotation

An independent tester of the data path found it with `admission/test_unread_parts_block_guarantors.py`. After five replayed split uploads, a package of 1,000 bytes waited 34 s for the next group.

**Cause.** A guarantor forwards a client's unverified parts (CE 245). The receiver left such a stream unread until a source took it, and for 3 s if it lacked the job. Five streams filled the connection's flow control window of 48 MiB, so no signature passed.

**Fix.** The handler always reads. A source now registers as the reader of a co-guarantor's parts, and a stream that finds one passes its parts on as before. Any other stream reads its parts into memory, of which each co-guarantor has 16 MiB and all have 32 MiB. It is refused when that is full, or after 3 s without a job or a reader. A waiting stream also costs 256 KiB, so at most 64 of a connection's 256 streams wait, and a reset ends one at once. That covers the tester's lead about thousands of one-byte uploads, which was not reproduced separately.

| Option | Why it lost |
|---|---|
| Reset at once without a reader | Forwarded parts often overtake the builder's own stream to the third guarantor. |
| Only a timeout | A client fills the window in less time than an honest stream may wait. |
| The source takes the stream from a table, as before | A stream with a reader would first need the memory that a client can fill. |

**Cost.** Up to 32 MiB per validator. While a client fills that memory, an honest split upload whose parts arrive early fails, and its builder sends the package to a lead.

**Tests.** `forwarded_parts_without_a_reader_do_not_block_the_connections_between_guarantors` and `forwarded_parts_of_an_unknown_package_do_not_block_the_connection` fail without the fix.
