# Open: a lying validator can serve a retired key's record

A developer found it while fixing `procedures/restored_validator_follows_retired_key`. It has been shown in the simulation only. It takes three things: a retired authority key that was not destroyed, a validator that lies, and a validator that has missed the rotation. The last then takes the liar's record, and never follows the true schedule again.

**Cause.** A validator takes validly signed records from any one peer. Only offers wait for a comparison with other peers.

**Why that comparison does not carry over.** A new or long-stopped validator may reach only one peer, such as its bootstrap peer, because every other validator that it knows has been replaced. It must take that peer's records, which name the validators that it could ask next. To it, a liar that is up while the honest validators are down looks exactly the same. So no rule at the time of the fetch serves the first case and refuses the second.

**What is left to try.** The validator could drop its records once more than a third of the validators of the last common record show a different one. That needs a schedule that can shrink, which every cache of epochs and the log on disk rule out today. It would also repair validators that an earlier release has split. It has not been attempted.

**Test.** `validator_that_missed_a_rotation_ignores_a_lying_peers_record` is expected to fail.
