# A quorum could not start a network whose first record had ended

An independent tester of the operator's tools found it in e94e9b63. Five of six validators and the authority started after the record of `network.json` had ended, and stayed "syncing". With all six, the same happened once that record's retention had passed.

**Cause.** A record counts only in a block, and the first block needs the network's time. After the schedule's end, `Peers::is_roster_current` gave that time only if every validator confirmed the end, and it ignored the authority's offer.

**Fix.** An offered record for the present also shows that the validators are current, if it and the offered records before it keep every key (`Chain::is_roster_known`). The adoption of a later floor had the same check, and has the same fix. Anyone can replay an offer, so one that replaces a key counts for nothing.

**Cost.** A retired authority key, with the leaked keys of more than a third of one of its rosters, can now state the time to an empty disk without the rest of that roster. `docs/guarantees.md` already trusts that those do not both leak. A quorum of validators of e94e9b63 still needs every validator, so upgrade them first.

**Tests.** `ended_schedule::quorum_makes_the_first_block_after_the_schedule_has_ended`, and `schedule/test_late_first_start_needs_every_validator.py`. `retired_rosters::replayed_offer_gives_replaced_validators_no_say_in_the_time` guards the protection against retired keys.
