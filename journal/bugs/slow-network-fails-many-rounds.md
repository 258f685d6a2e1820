# Single blocks took up to 90 s on saturated machines

The runs on 32 machines showed it. The timeouts of rounds grew slowly, and began again at each height. They now follow the network: [round-timeouts.md](../round-timeouts.md) has the causes, the options, the figures and the cost.

**Test.** `slow_leaders::timeouts_adapt_to_slow_disks_and_links_and_return_to_normal`. Without the fix, the mean block exceeds its bound in all four cases.
