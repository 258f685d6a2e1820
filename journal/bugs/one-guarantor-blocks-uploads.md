# One faulty guarantor made the correct ones refuse a builder's upload

An independent tester of the data path found it with `admission/test_one_guarantor_blocks_uploads.py`. A guarantor opened six shares of a package to each co-guarantor, and six uploads to the next group, with only empty parts. The package expired.

**Cause.** A job refused an upload once it had six sources, whoever had sent them, and nothing evicted a stalled one while memory was free. An empty part restarted the timeout.

**Fix.** A new source is never refused for the number of others (`source_limits.rs`). A sender has two sources per job, and all uploads but those under the builder's own key have six. At either limit, the new one evicts the slowest, other than the oldest. The rate includes one part that may be arriving, or each newcomer would be the next victim. An empty part is malformed.

| Option | Why it lost |
|---|---|
| Wait for a source that is behind its pace | Keys are free, so the queue is as long as the attacker likes, and the pace is cheap to keep with false bytes. |
| No limit | Replays of one package would take all upload memory. |
| Only a bound per sender | Three keys defeat it. |

**Cost.** None without an attack. A client's connection key is random by default, so the guarantor cannot tell the builder from a replayer. By calculation, a replayer that came first still evicts the builder if it opens five uploads in the time that the builder takes for 64 KiB, or keeps four uploads faster than the builder's. Neither works against a client whose `connection_key` is its builder key.

**Tests.** `stalled_uploads_of_a_package_do_not_exclude_its_builder`, `stalled_shares_of_a_co_guarantor_do_not_exclude_the_builder` and `later_uploads_evict_neither_the_first_nor_that_of_the_builder_key` fail without the fix. They send no empty parts, so they do not pass by that check.
