# A read by segments root fails with a third of the validators faulty (open)

The random simulation found it at 817f829, with seed 742912. The expected failure, `seeds/forged_reports_fail_read_by_root`, replays that seed, and its report has the faults.

The cause is not found, and no fix has been tried. No validator refused a lookup during the read. The package is the one whose erasure root the faulty pair had forged, so the survey of the root's reports may wait for the mute validator.
