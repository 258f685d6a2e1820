# A client's first ledger read waited for a validator that was down

A review of the system's speed found that a read by segments root took 0.58 s with 3 of 12 validators down, against 0.04 s with all up or by receipt.

**Cause.** A read by any key asks the ledger whether its package is certified, which a receipt spares. The first ledger read went to a bootstrap peer or a random validator, and the next one was asked after 500 ms. So the root was not the cause: `proof`, `list` and reads by package hash waited too, in some runs.

**Fix.** Until a validator has answered such a read, the client starts at one that it is connected to. Only one moves to the front. With all connected ones there, 16 faulty validators that connect first could fail the read.

**Test.** `silent_quarter_does_not_delay_the_first_ledger_read_of_a_client`. Without the fix, a read takes 1.16 s of virtual time.

**Left.** If the ledger is a client's very first request, it still took 0.49 s in one simulated case. The comparison of clocks, which has no measured round trip yet, is the likely cause.
