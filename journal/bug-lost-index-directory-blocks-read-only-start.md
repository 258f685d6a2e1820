# A lost `index` directory prevents a start on a read-only disk (open)

An independent tester of the fixes for repairs found it with `withdrawals/lost_index_directory_blocks_read_only_start`, which is the expected failure. The validator exits with an error that names the directory, and loses nothing.

**Cause.** `Directory::create_and_lock` must create each subdirectory, and `Index::load_runs` lists this one.

No fix has been tried. A start without it would have to create it later, without recreating a data directory that was deleted meanwhile.
