# A gateway kept a record that every validator had dropped

An independent tester of the schedule's fixes found it with `gateway/test_gateway_keeps_replaced_record.py`. A gateway that started while only a validator with a second record ran failed a third of its puts for good.

**Cause.** That of `bugs/authority-keeps-replaced-record.md`.

**Fix.** The gateway also exits when `Client::wait_for_contradiction` returns.

**Test.** The simulation's `authority_exits_once_two_thirds_contradict_a_fetched_record` covers the comparison. Only the script covers the gateway's exit.

**Cost.** Each record costs one request to a third of the validators. A repair costs one restart.

**What remains.** Records of old epochs that are fetched after newer ones have been confirmed are not compared. Other long-running clients do not compare records; see `bugs/receipt-embeds-minority-record.md`.
