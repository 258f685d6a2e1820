# A slow name server hid validators that had announced a name

An independent tester of field conditions found it, with `addresses/test_slow_dns_hides_validators.py`. With the first of two name servers down, each lookup took 5 s. `status` reported no quorum, and `follow` printed nothing.

**Cause.** Both languages discarded a lookup after 2 s, and each retry started again.

**Fix.** Each name has at most one lookup, which is a task of its own, and its result applies whenever it arrives. If `status`, a read or a listing has failed, it waits up to 20 s for the first lookup of each name, and repeats once if one resolved. Submissions and followers retry anyway. Python waits for the first lookup in the dial, and later dials start with the previous result.

**Test.** `slow_lookup_runs_once_and_applies_after_every_wait_has_ended`, `late_lookup_does_not_replace_a_newer_announcement`, `one_shot_calls_wait_for_a_slow_name_server` and `test_a_slow_lookup_delays_only_the_first_dial`.

**Cost.** A validator that is down, and whose name server is silent, delays `status` and a failing read by up to 20 s, once per process and announcement. A process runs at most 64 lookups at once, so with hundreds of slow names a one-shot command can still miss some.
