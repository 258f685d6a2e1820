# A silent name server blocked the authority

An independent tester of field conditions found it, with `addresses/test_dns_outage_blocks_authority.py`. The schedule ended, and `/health` and SIGTERM went unanswered.

**Cause.** The names were resolved one after another on the executor's only thread, before each signature.

**Fix.** Up to 256 lookups run at a time on threads of their own, for at most 20 s in all. The file is loaded beside the loop that signs, which uses the last loaded state.

**Test.** `silent_name_server_delays_no_record`.

**Cost and limits.** A start during such an outage waits up to 20 s for its first load.
