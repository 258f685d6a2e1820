# Who may deny a package, or state the time

## Replaced validators that hide the schedule

A new client and an empty disk know only the record in `network.json`. They asked its validators for later records, and took a sample
without any to mean that the schedule had ended. The black-box profile `years` replaced five of the six, had those keys lie, and paused
the sixth. A client then took a time that was a year ahead, listed nothing, and called certified packages unknown. A wiped validator
took that time too, and never signed again.

Only the last option was built.

| Option | Why not |
|---|---|
| No final answer beyond the last known record | `list` would stop whenever the authority does, which earlier releases did not. |
| Trust a roster that ended recently | A key can lie from the epoch after its last. |
| Beyond the last known record, every validator of that record must say that it has no later one | Chosen |

That was not enough for `years`, whose one honest key also lost its disk, and so agreed with the other five. A record whose packages have
all expired is now never taken for the last one. That costs nothing, since its validators would have nothing to list. Until then, one
honest validator with its disk suffices, since it holds at least the record that replaced it. Reads that find a retained guarantee need no such
check. The cost is that, once the schedule has really ended, one validator that is down stops listings, `NotFound` and the closing of
slots. The tests are `simulation::retired_rosters`.

The agreement of two thirds with the local clock lacked that check. A validator that had missed the replacements, and whose clock was
a year ahead, took the retired keys' word and deleted its shards. It needs the check too now. A validator that starts after the last
record's retention has ended therefore deletes nothing until the schedule continues.

## Unknown after a third of denials

A client called a key unknown once V/3 + 1 validators denied it, and the promise had a condition to match. One random seed broke it with
two liars of six and one further denial, while three hosts were mute. A denial now takes two thirds of the current validators, as it did in
the Python client, and a replaced key's denial counts for nothing. The poll already waited for two thirds if they answered.

## A lookup with only R validators

The survey retried validators that were down for 10 s, where 6912f48 had asked each once. It now gives up on an unreachable one once R
have answered, and still waits for one that is busy.
