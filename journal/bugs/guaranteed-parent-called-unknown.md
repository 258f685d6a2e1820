# An import by root from a parent that is only guaranteed got an unknown outcome

An independent tester of importers found it with `imports/test_guaranteed_parent_called_unknown.py`. With uplinks of 30 Mbit/s and a parent of 12 MB on another core, 9 of 24 importers got `UnknownRoot` within 3 s. Nothing was lost.

**Cause.** At first only the parent's guarantors hold its guarantee, and its shards fill their uplinks. Each poll of `search_peers` ended as soon as two thirds had denied the key, and cancelled its other requests. The validators without the guarantee were idle, so they won every poll, however often it was repeated. The first guess was that `UNKNOWN_DELAY` is too short, but no poll waited for any part of it.

**Fix.** For an import, the last poll waits for every peer, or for 64 of them. It still settles for the denials after 900 ms. The earlier polls are unchanged, so a silent validator does not delay a guarantee that is on its way. The clients are unchanged.

**Faulty validators.** The poll only waits longer, and verifies every guarantee as before. They can add those 900 ms to a refusal, and nothing else. The bound of 64 answers per poll is the existing one.

**Tests.** Recovery's `a_parent_that_only_its_slow_guarantors_hold_is_found_for_an_import` fails without the fix. `silent_validators_delay_the_refusal_of_an_invented_root_by_less_than_a_second` bounds the cost. The script showed 0 of 16 unknown outcomes in two runs with the fix, and 4 of 8 in a run without it.

**Cost.** While a validator is silent, a guarantor refuses an unknown import after 1.8 s instead of 0.9 s.

**Limits.** The refusal remains possible if no holder answers within 900 ms. With more than 65 validators, 64 denials can also arrive before a holder's reply, until the shards have spread the guarantee. A root does not name its core, so a guarantor cannot tell whose reply to wait for. An import after the parent's receipt has neither limit. The expected failure is `a_parent_that_only_its_slow_guarantors_hold_is_found_in_a_large_network`.

| Option that was not built | Drawback |
|---|---|
| Wait for every validator, up to the search's timeout of 5 s | At 1,023 validators, it removes the bound on the cost of an invalid import. |
| Let the clients retry `UnknownRoot` | An invented root is no longer refused quickly. |
| Retry only roots that the client has seen guaranteed | It needs state across submissions in both clients, and does not help a builder that got the root from another process. |

**Later.** A guarantor now waits for a parent that its own group works on, and a client retries while it is submitting a possible parent (`../chain-submitter.md`). The limits remain only for a parent that another client has sent to another group.
