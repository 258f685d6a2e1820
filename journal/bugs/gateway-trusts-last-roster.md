# After the schedule's end, a gateway serves inputs on the word of the last roster

A review of the journal found it (K50). It was only read, and it is open.

If a gateway's schedule has ended and a validator of its last roster is silent, the gateway takes "certified" from the others. If a quorum of those keys has retired and leaked, and the gateway reaches no correct validator, they can hide the later records, sign another history, and have an input served that other gateways reject. It never rejects an input on their word.

**Why no check separates the two.** The gateway sees the same messages in two runs. In one, the schedule has ended, a quorum answers truthfully, and one validator is down. In the other, retired keys replay such a history, and the one correct validator is cut off. The promise that data is readable with a third down requires the input in the first run, and the promise of one verdict forbids it in the second.

**Options, on paper.**

| Option | Result |
|---|---|
| 503 until every validator confirms the end | It was the behaviour before `input_is_served_but_never_rejected_while_the_end_of_the_schedule_is_unconfirmed`. One stopped validator of 1,023 then fails every get for the rest of the retention. |
| 503 unless a bootstrap peer confirms the end | The same for a gateway with the default settings. It adds a way out, by trust in one peer. |
| Refusing a history that conflicts with a head that the gateway has verified | Retired keys extend that head instead, and a new gateway has none. |
| Trusting the last roster only while too few of it can have retired | A record retires a sixth, and a third may be faulty, so that is two epochs. Gets then fail as in the first row. |
| Using the time of the L1's inclusion | The batcher posts the commitment before the keys retire. |

**Result of a second review.** A bootstrap peer is no way out: a gateway with the default settings has none, and one that has is told the later records anyway, or is cut off from it as from the correct validator. Only the authority could tell the two runs apart, and it is silent in the first. So no fix keeps both promises, and each option above either changes nothing or breaks the reads that the test in the first row requires. The behaviour stays, because the forgery needs a quorum of leaked keys and a gateway that reaches no correct validator, while the other run needs one stopped validator.
