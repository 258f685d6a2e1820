# An outage of all validators but one sets the network's time back (open)

The random simulation found it at 817f829, with seed 744569. The expected failure, `seeds/outage_shortens_time_offset`, replays that seed, and its report has the faults.

To the eight that restart, the outage looks like one of all nine, which may shorten the offset. So the observer's clock and the operator guide may be too strict, instead of the node being wrong. That is not settled, the check is unchanged, and no fix has been tried.
