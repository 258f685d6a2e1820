# An import by root from a parent that is only guaranteed gets an unknown outcome

This bug is open. An independent tester of importers found it with `importers/guaranteed_parent_called_unknown`, which is its expected failure. With uplinks of 30 Mbit/s and a parent of 12 MB on another core, 9 of 24 importers got `UnknownRoot` within 3 s. Nothing is lost, and the same package can be submitted again.

**Probable cause, from reading.** At first only the parent's guarantors hold its guarantee, and its shards saturate their uplinks. After `UNKNOWN_DELAY`, 900 ms, `search_peers` settles for the denials of other validators. Both clients stop once every guarantor that answers has refused with `UnknownRoot`.

**Why it stays open.** Until a holder answers, such a root gets the same replies as an invented root while some validators are down. A root does not name its core, so a guarantor cannot tell whose reply to wait for. None of these options was built:

| Option | Drawback |
|---|---|
| Wait for every validator, up to the search's timeout of 5 s | One silent validator delays each refusal of an invented root. At 1,023 validators, it also removes the bound that `MAX_VALIDATOR_DENIAL_COUNT` puts on the cost of an invalid import. |
| Raise `UNKNOWN_DELAY` | Each invented root is refused later, and a slower link still fails. |
| Let the clients retry `UnknownRoot` | An invented root is no longer refused quickly. |
| Retry only roots that the client has seen guaranteed | This is the most promising. It needs bounded state across submissions in both clients, and does not help a builder that got the root from another process. |

**Workaround.** Import by package hash, or wait for the parent's receipt. The builder guide names only these two uses.
