# The second target at full size

## Questions for the first 256 machines
One host can run three real groups of `target-cadence`, without the ledger, the crash or a real network. Only the full size can tell:

1. Where does a package's time go at 680 packages per second, through relays and without them?
2. Does the ledger keep up with 1,023 voters and 680 entries per block?
3. What do 200 crashes, a rotation and the lottery do to 340 chains at once?

1,023 validators with two CPUs each need 256 machines of 8 cores.
