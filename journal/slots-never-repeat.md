# Slots never repeat

`clock-errors.md` let slots occur again after all clocks were corrected. A guarantor that had signed in such a
slot and then lost its disk signed a second report, which breaks P1
(`guarantor_signs_no_second_report_after_a_disk_wipe_and_a_clock_correction`). A closed slot cannot be
reopened either. The tests are `simulation::clock_errors`.

## Options
Only the last was built. The others failed on paper.

| Option | Why not |
|---|---|
| Peers remember which slots have occurred, and a restarted validator refuses those | After a restart of all validators, signing stops for as long as the error lasted. |
| Each validator keeps its highest slot, and all take the (V/3+1)th highest of a quorum | A faulty third plus one wrong clock then moves the network a year ahead, and all data expires. Until now that took two thirds. |
| The same with a whole number of slots as a shared offset | Validators round the same step differently, and every tie-break lets a third ratchet the offset. |
| A floor that two thirds confirm | Chosen |

## The design
The time is the later of the wall clock and a *floor* that advances with the monotonic clock. A step back of all
wall clocks therefore changes nothing: signing does not pause, and nothing has to be agreed at that moment.

1. A time that two thirds agree with becomes the floor. This is the poll that expiry already had.
2. A report is signed only at a time that a quorum has as its floor. Without this second step, a correction
   between the first signature and the peers' polls would be forgotten.
3. A validator or client that finds more than a third of the floors ahead takes the (V/3+1)th highest.
4. A floor is lowered only if two thirds are behind it.

The wall clock wins while it is within 500 ms of the floor, so that the floor does not collect every peer's skew.
The floor is saved once per slot, for a restart of all validators.

Deleted: the signer's comparison with stored guarantees, the reset of the first signable anchor, and the separate
poll for expiry.

## What went wrong
- The first version lowered a floor when a quorum had answered and at most a third shared it. In 5 of the first 64
  random seeds the time then went back or a host was in the wrong slot: floors on disks are old by the length of the
  outage, and with the empty disks they were the majority. Rule 4 replaced that, and a validator now also saves its
  offset from the wall clock.
- That offset is only an assumption, which peers are not told. Clocks that were behind and were corrected during a
  restart would otherwise move the network ahead. It is ignored once the wall clock has passed the saved floor.
- The clock of an earlier release counted as a floor. During an upgrade, four wrong clocks of nine then moved all others
  for good. Such a clock can now agree with a time, but not raise it.
- Floors within the skew of a quorum were never corrected, so two could be almost two skews apart, and a third validator
  then agreed with no quorum (random seed 409). One that is stuck now moves by a provable difference of at most a second.
- A peer that had agreed was never asked again. Replies over a link with a delay of seconds agreed with a wrong floor, and the
  remaining peers were too few to correct it (random seeds 784 and 873). Readings now expire.
- A validator that gave up that assumption fell back to the floor on its disk. In random seed 912, with seven of nine down at
  once, that took the whole network back by their outage, 158 s. A floor is now lowered only to the peers' times, never to their floors.
- A margin of three skews for the first signable anchor cost a restarted guarantor one more slot, and
  `restart_beside_a_dead_guarantor_costs_less_than_a_slot` failed. The margin now counts from the peers' floors.

## Costs and limits
- The offset stays, except that an outage of all validators shortens it. Clients of earlier releases need their clock set ahead by it.
- A running client never lowers its floor, and a read of an older package does not ask for the network's time.
- A starting validator asks two thirds of its peers as well as R, and signs reports only once a quorum is up.
- Floors that are not running do not advance. If more than two thirds are down or have lost their disks while
  the rest sign, and the wall clocks go back meanwhile or are already behind the floors, the returning majority can repeat those slots. A second signature
  then needs the signer's disk to be lost too.
- A data directory that release 0.1.0 pruned into the future assumes its mark as its time. If two thirds of the
  validators start so, the count continues from there. The mark was first announced as a floor, so one such directory
  and a faulty third moved the network's time.
