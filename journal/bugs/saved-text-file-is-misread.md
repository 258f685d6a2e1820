# A journal without its last line feed lost its last entry

An independent tester of the clients restored journals as `$(cat journal)` or a YAML value does (`files/test_saved_text_file_is_misread.py`). `submit_resumable` then published its data twice, and a chain confirmed two different blocks of one index. A journal with CRLF was called damaged, and a byte order mark made the CLI refuse a cursor file or an account key.

**Cause.** Everything after the last line feed counted as a torn write.

**Fix.** An entry ends with a hash of fixed length, so a last line that parses is kept. That is safe also for a real torn write, since an entry only says that its package *may* have been sent. Journals may have a byte order mark, CRLF, and blank lines or spaces. What is written has not changed.

**Tests.** `journal_that_another_program_has_saved_keeps_every_entry`, `file_may_have_a_byte_order_mark_and_crlf` and `key_may_have_a_byte_order_mark_and_crlf`. `complete_entries_survive_truncation_at_any_length` now expects one more entry at the lengths that cut only a line feed.
