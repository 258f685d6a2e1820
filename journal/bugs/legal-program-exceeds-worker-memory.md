# A program within all limits never ran on the interpreter

Found by an independent tester of the guarantor, with `programs/test_legal_program_exceeds_worker_memory.py`.

**How it showed.** A program with 3.5 million basic blocks and four inner machines allocated and freed 250 MiB of inner pages, and then grew its heap to 250 MiB. It ran natively, but an interpreting worker failed to allocate, so such hosts could not sign or audit it.

**Cause.** `RLIMIT_DATA` was 1 GiB. It also counts freed pages that the allocator keeps, and the untouched capacity of the interpreter's tables, which `polkavm` rounds up to a power of two.

**Fix.** The limit is 2 GiB. By estimate, the worst case reserves about 1.5 GiB: under 1 GiB of tables, and 256 MiB each for the heap and for inner pages.

**Test.** `program_that_frees_inner_pages_and_then_fills_its_heap_fits_the_memory_limit`. Its basic blocks must run first, or the tables reuse the freed pages and it passes with 1 GiB.

**Cost.** The memory that covers four hostile programs at once rises from 8 to 12 GiB. Ordinary programs use no more than before.
