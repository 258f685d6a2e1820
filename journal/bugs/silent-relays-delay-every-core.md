# Two silent relays made every core miss every slot

An independent tester of the core found it with `transport/test_silent_relays_delay_every_core.py`. With nine validators and `shard_relay = "always"`, each small package took 13 s.

**Cause.** A guarantor skipped only unreachable relays, so every package waited for the push timeout of each silent one.

**Fix.** A relay is tried last for 60 slots if a push to it timed out without an assurance from its row, while over half of all validators had assured. That condition keeps overload from splitting the batches. The script's packages now take 13.1, 2.1 and 2.0 s.

**Failed attempt.** Changing the order during a scatter made a retry's rank select the silent relays again, and one package took 26 s. Each scatter now keeps the order of its start.

**Test.** `silent_relays_delay_only_the_first_package`.

**Cost and limit.** Each guarantor finds out alone, with one late package per 60 slots. A relay that answers for a part of its row is not noticed, since dead members look the same.
