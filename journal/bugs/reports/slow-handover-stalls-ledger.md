# A successor stops following the ledger while its handover saturates a slow link

**Class:** temporary hang, minor; no loss. **Promises:** LEDGER-2 (a correct voter drops out), and the fix of `slow_link_stalls_refill`, which named the handover.

**Trigger:** one of six validators is replaced. The successor has a 10 Mbit/s downlink, the default `repair_mbit`, and 16 to 21 shards of 8 MB to regain.

**Expected:** it follows the ledger during the handover.

**Got:** 20 to 25 s after the handover starts, its `ledger_height` stands still for 25 to 30 s, and its whole history is in `unsynced_slots`. `/ready` mostly stays 200. The others continue. Its own and its peers' small requests time out meanwhile.

**Runs:** 2 of 2 on faf2d890, and 3 of 3 on a slightly earlier build. All ran on CPUs shared with CI. It did not occur, in one run each, with `repair_mbit = 6` (both builds), on e94e9b63 (which instead restored nothing for 50 s), or with an MTU of 1,500 (earlier build; unsynced for 10 s only). **It also did not occur in two runs whose packages came from `submit --file`,** which is unexplained. No halt of the network was shown: with a bare quorum from the start, the longest block interval was 3.7 s.

**Cause (read, not proven):** `Recipient::run` starts 12 copies from the predecessor. `wait_for_capacity` needs slow replies from over a third of the validators, so one predecessor never triggers it. The queued copies time out after 15 s, the predecessor counts as silent, and all those shards are requested from the repairers at once, before any reply is slow. Replies no longer time out while they advance, so all connections stay overloaded. The stall lasts about `PART_TIMEOUT`.

**Elsewhere:** a refill on that link was unsynced for 15 s, but followed the ledger.
