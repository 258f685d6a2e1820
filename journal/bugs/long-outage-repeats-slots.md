# An outage of over two thirds with slow wall clocks repeats slots

The random simulation found it, and [slots-never-repeat.md](../slots-never-repeat.md) has the mechanism. A second reading of e94e9b63 found no fix.

**What it takes.** More than two thirds of the validators are down, the wall clocks are behind the network's time, and the rest keep signing. A second signature also needs the signer to lose its signing log.

**Why no rule can prevent it.** The returning validators cannot measure their outage: their monotonic clocks have restarted, their wall clocks are behind, and no block was made. Only the others know its length, and those are at most a third. Their claim is the same message that a faulty third would send after a short outage.

| Option | Why it lost |
|---|---|
| Take the later time from a third or fewer | Liars could then move the time ahead without limit, and past the schedule's end. |
| Wait until all agree | One validator could stop every restart. |
| Sign only within some slots of the ledger's head | That bounds the repeated slots, but a receipt would wait for a block, which the design forbids. |

A rollback of all machines with their clocks restores every input of the first run, so no validator can act differently. `outage_of_all_but_one_sets_the_time_back_by_at_most_its_length_and_a_slot` tests the bound that holds.
