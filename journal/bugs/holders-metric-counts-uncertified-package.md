# The metric of the fewest holders counted an uncertified package

Independent testers of durability and of the operator's procedures found it, with `status/test_holders_metric_counts_uncertified_package.py` and `status/test_refill_makes_holders_metric_count_uncertified_package.py`. `coreguard_fewest_holders` was 3 of 12 on a healthy network, and fired the critical alert.

**Cause.** The monitor had its own copy of the rules of `status`, which never asked the ledger. Both also took the retention from the clock, so they left out packages that a halt retains.

**Fix.** Both use `SamplingScope`, which takes the retention from the ledger's head and leaves out dropped and pending reports. `status` fetches proven events, and the monitor reads its own.

**Tests.** `package_that_a_halt_retains_is_sampled`, and the dashboard's tests of a halt and of a refill, which compare the page with `status`.

**Cost and limits.** A survey reads the events of its weakest candidates, and `status` asks for the head once more. A package below a quorum whose slot the ledger has not closed still counts, because it may have a receipt. Leaving it out would hide a loss during a halt.

**Rejected.** Calling the client's function from the monitor would open a second connection between every two validators.

The first reproduction is not in CI. Its setup needs a guarantee within 1 s of an outage, before the guarantors notice it, which failed in its first run in CI.
