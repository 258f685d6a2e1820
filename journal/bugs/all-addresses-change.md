# Validators that all moved at once never connected

An independent tester reproduced it with `addresses/test_all_addresses_change.py`. After a restore on new machines, no validator became ready, although each had the others in `bootstrap_peers`.

**Cause.** Bootstrap peers were used only while no record covered the current epoch, and announcements went only to scheduled addresses. A client asked three of its bootstrap peers for announcements, and so `status` reached three.

**Fix.** While fewer than a quorum are connected, a validator exchanges announcements with each bootstrap peer every 5 s. A peer that is silent at its known address is dialed at the configured one for that exchange, which also overcomes a stale stored announcement. A client asks every bootstrap peer that is silent at its scheduled address: once, and again while it reaches no quorum.

**Test.** `validators_that_all_move_at_once_connect_through_one_bootstrap_peer` moves all validators twice. `status_asks_every_bootstrap_peer_that_is_silent_at_its_scheduled_address` covers the client.

**Cost and limits.** None while a quorum is connected. A validator with a quorum does not search for a lost peer, because each change of a dead peer's address makes callers wait 1.2 s for it again. That peer needs a bootstrap peer of its own.
