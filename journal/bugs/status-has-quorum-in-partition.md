# `status` reported a quorum during a partition

An independent tester of the operator's tools found it with `status/test_status_has_quorum_in_partition.py`. With two of six validators cut off from their peers, `status` gave `has_quorum: true` while no package got a receipt.

**Cause.** `count_assuring` assumed that validators which the client reaches also reach each other, and so did `get_cores_without_pair`. No status message had a validator's connections.

**Fix.** In the new CE 248, a validator names the peers to which it has no connection. A connection counts if both ends report it, so a liar can misstate only its own. `assuring_count` is the most assurances that one validator can collect. The new `partitioned_validators` are connected neither to a quorum nor to all that answered. A core's pair must be connected, and one of the two must not be partitioned.

`/ready` and the dashboard's verdict already use their validator's own connections. RPC and Python have no other verdict on the quorum.

**Rejected, without being built.**

- Sending no `first_signable_anchor` in CE 209 below a quorum of connections needs no new message, but builders read that field to choose guarantors.
- A count of connections is too little. With one of six validators down and one further link cut, two are below the quorum, but each of the other three still reaches five.

**Tests.** `partition_has_no_quorum_although_the_client_reaches_both_sides`, `isolated_validator_is_partitioned_although_it_reports_every_connection` and `one_cut_link_keeps_the_quorum_and_an_outage_is_no_partition`.

**Cost and limits.** `status` sends one more request per validator, whose reply is one byte on a healthy network. A cut shows only once a validator has noticed it, as in `/ready`. Earlier releases refuse CE 248, so a cut between two of their validators does not show.
