# Sixteen stalled uploads still blocked every JSON-RPC call

Found by an independent tester of the interfaces, with `rpc/test_rpc_stalled_bodies_block_all_calls.py`.

**How it showed.** Sixteen connections each sent 16 MiB of a body, and then a byte every 10 s. Every call got -32009.

**Cause.** Incomplete bodies could take the whole budget for requests, and any byte restarted their idle timeout. A response's eviction timeout was restarted by any byte too, and a stalled put kept its gateway permit until `--timeout-secs`.

**Fix.** Incomplete bodies get at most 192 of the 256 MiB. While others are refused, a body on either port is ended if it grows by less than a tenth or 64 KiB in 15 s. A reader must then take 1 MiB in 15 s.

**Tests.** `trickling_bodies_leave_room_for_calls_and_are_evicted_once_a_body_is_refused`, `reader_that_trickles_is_evicted_and_one_that_keeps_the_pace_is_not` and `stalled_put_gives_its_permit_to_a_put_that_was_refused`.

**Cost.** Nine bodies of the maximum size arrive at once, instead of twelve. A large request can be refused for up to 30 s before stalled ones are evicted.
