# Stalled RPC readers blocked others' reads

Found by an independent tester who reproduced earlier notes, with `known/rpc_stalled_readers`.

**How it showed.** Sixteen connections that did not read held the read budget for 120 s.

**Cause.** A response was kept for the whole write timeout, even without progress.

**Fix.** A connection that accepts no byte for 15 s is closed if a read was refused for lack of memory in that time. Without such a refusal it keeps its 120 s.

**Test.** `stalled_reader_is_evicted_only_once_another_read_is_refused`.

**Cost.** None.
