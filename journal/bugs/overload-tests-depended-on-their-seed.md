# Two overload tests depended on their seed

Found by a developer who ran them with other seeds. In both, the guarantors followed their documented rules and the test was wrong.

**`backlog_of_large_packages_leaves_the_link_to_the_newest_one`** failed on 7 of 12 seeds. Admission let in one old package, as intended. If it arrived about 40 ms before the new one, it took the CPU for its 600 ms, because a package that is three slots old can still catch up. The test's bound allows only for transfers. It now has the same bound and two cases: an old package of that age that needs no CPU time, and one of 600 ms that is five slots old and must be preempted.

**`package_that_would_wait_too_long_is_refused_with_a_retry_time_and_counted`** failed on at least 8 of 60 seeds. The lead had deferred one of the two long packages to its co-guarantors, so the third would wait for 4 s and was rightly admitted. The test now stops one co-guarantor, which rules out a deferral, and keeps its assertions.

Each runs with its old seed and one that failed. In a separate run, the first passed on seeds 1 to 42, and the second on the odd seeds from 1 to 59.
