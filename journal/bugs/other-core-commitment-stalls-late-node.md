# A commitment of a core that is not archived stalls every late node

An independent tester of the connectors found it (D19). Nodes in real time got 200, and one that synced from the archive got 404.

**Cause.** The strict rules admitted every core and builder, but an archive copies only some.

**Fix.** `--strict-cores` is a further rule of the chain: other cores and builders are invalid. Each value has its own start time, so a chain can adopt or change it without changing an earlier verdict. A late node can judge the builder, because an archive of one builder keeps the reports of all. A gateway refuses puts that its own values exclude.

**Why it cannot be a default.** A node without an archive sees no difference between the chain's core and another, so it must answer 200 for both until it is told. A late node cannot follow that verdict without the data.

| Option | Verdict |
|---|---|
| 418 for what the gateway's archive lacks | Nodes without that archive answer 200, so the chain forks. The untrusted store would also choose the verdict. |
| 503 in real time for such a core | It stalls the chain at once. |
| The gateway copies what it serves | Readers have no write access to a store, and the event would need its links too. |
| Refusing to start without the option | It breaks the documented command line. The gateway logs a warning instead. |

**Cost.** A chain must adopt the option like a hard fork, and stays exposed until then. A batcher's gateway without it cannot tell that nodes skip its core.

**Tests.** `inclusion_gets_the_cores_of_its_time`, `package_of_another_builder_is_invalid_under_the_strict_cores` and `strict_rules_leave_no_certificate_without_a_verdict`. **The reproduction was changed**, as its report foresaw: the reader of `gateway/test_other_core_commitment_stalls_late_node.py` got `--strict-cores 0`. Its timing and assertions are the same. Someone else should check that.
