# One lying validator made a repairer exceed `repair_mbit`

**Found by** a reviewer of the code, and shown by an independent tester of the limits. Requests that stated a bundle of one byte made a repairer download 13 times its `repair_mbit`.

**Cause.** Holders send whole shards. The repairer rejected them by their length after they had arrived, charged only for its request, and asked every other holder. It marked correct holders as failed, and one false target failed the whole batch. A sender could also restart a job's quiet period by repeating its request.

**Fix.** A repairer refuses a target that its stored guarantee contradicts. Without that guarantee, it charges each rejected reply as the largest shard, to `repair_mbit` and to the requester's share, and stops once over a third of the holders have sent one. A holder counts as failed only if its target is not shown false. Only a new maximum of requesters extends the quiet period.

**Cost.** One lookup per rebuilt package. A lying holder can cause that charge about once a minute. A repairer without the guarantee still fails the other targets of that batch, which then go to the next repairer.

**Tests.** `false_lengths_of_a_target_count_against_repair_mbit_and_fail_no_other_target` in the simulation, `sender_that_repeats_its_request_delays_a_job_once`, and `repair/test_false_repair_target_exceeds_rate.py`.
