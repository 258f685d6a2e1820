# A lying predecessor disabled its successor

An independent tester of lying validators found it, with `handover/test_lying_predecessor_stops_successor.py`. The successor assured no earlier package and closed no slot, but called itself complete.

**Cause.** A reading of the predecessor's seal counted as failed only if it covered no slot, so one slot per reading continued for longer than retention. The status counted unverified slots only after that reading.

**Fix.** No request starts later than 15 s into the reading. The remaining slots are verified against the other validators' seals, as for a silent predecessor. The successor is incomplete from its takeover until then.

**Test.** `predecessor_that_reveals_one_slot_per_reading_does_not_disable_its_successor`.

**Cost.** If an honest predecessor's history takes over 15 s to compare, the rest is read from a quorum instead. That was not measured at full load.
