# Four long packages denied another builder any CPU

Found by an independent tester of the guarantor, with `admission/test_long_packages_hold_all_threads.py`.

**How it showed.** Four builders each sent a package of 16 s. A fifth builder's 1 KB packages waited for the next rotation.

**Cause.** The queue keeps a fourth thread for a job that preempts another, but also committed the job that took it. Committed jobs are never cancelled, so nothing else could start. They held `package_memory_mib` in the same way.

**Fix.** At most three jobs are committed, and beyond the first only within half of the memory. A job with a better rank cancels an uncommitted one for its thread or memory.

**Test.** `long_packages_leave_a_thread_and_memory_to_a_builder_that_has_used_no_cpu_time`.

**Cost.** The fourth long package loses its work when a fifth package arrives, and its builder resubmits it.
