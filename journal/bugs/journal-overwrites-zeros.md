# `--journal` overwrote and deleted a file of zeros

An independent tester of the interfaces found it by reading the code (`bugs/leads/interfaces.md`).

**Cause.** After a power loss, a journal's first write may read as zeros. Up to 1 MiB of zeros was taken for that.

**Fix.** Only up to 104 bytes are, which is the longest first write. Python already refused zeros. An empty file is still accepted: a crash leaves one, and it has no data to lose.

**Test.** `zeros_are_accepted_only_up_to_the_length_of_a_first_write`.

**Cost.** None.
