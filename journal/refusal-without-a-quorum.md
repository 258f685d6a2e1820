# Refusing packages without a quorum

## Problem
Guarantors signed at the full rate while no quorum was up. More than a third held each such report, so it could be neither excluded nor certified until repair had reached it. With 168 validators and an outage of 12 slots, two of six builders had no outcome 12 slots after the return, and a follower later ended at those packages.

## Choice
The lead refuses a new job as `NoQuorum` while more validators are unreachable than a quorum can spare. The transport already has that state, and clears it on the first answer.

| Option | Why not |
|---|---|
| Refuse while fewer than a quorum are *connected*, as `/ready` does | A validator that is still dialing, or an epoch's new keys, would cause refusals without an outage. |
| Refuse while an older package lacks its quorum | It delays the first slot after every outage, and one faulty relay could stop a core. |
| Co-guarantors refuse shares too | One guarantor's broken link would then lose packages that the lead alone can scatter. |
| A new reason code | A client of 0.3.0 takes an unknown code for a transport error, ignores its delay and blames the guarantors. It retries code 28 correctly. |

A guarantor whose shards go through relays sends to 33 of 1,023 validators, so it learned of an outage only from background polls. It now pings the unassured members of a row when it repeats the row, which the retry budget has already charged.

## What it does not do
A killed validator is noticed after 1.2 s of unanswered traffic, and behind a relay after about a slot. Each group can sign that many packages. On one host with 1,023 validators and the quorum lost from slot 7, pushes to relays were 29,000 to 31,000 in slot 8 and at most 11,000 in slot 9, in three runs.

Two tests had made an uncertified guarantee by cutting off or shutting down the other validators. They now keep those reachable but silent.
