"""One lying voter makes `list` fail, by asking correct leaders to list entries that it has invented.

A mock with the key of validator 5 of 6 sends one contribution for each block, with 8 random entries
of the present slot. It leads no round and signs nothing. Every `list` of the core must still return
its certified package. In the control the contributions have no entries.
"""

import os
import time

from blackbox.wire import encode_int
from support import IS_CONTROL, lying_voter, require

ENTRY_COUNT = 0 if IS_CONTROL else 8
MEASURED_SLOTS = 30


def test_one_lying_voter_stops_listing(cluster):
    cluster.start()
    package_hash = cluster.publish_file("block").fields["package_hash"]

    async def forward_invented_entries(liar, position):
        prefix = encode_int(0, 2) + encode_int(int(cluster.get_slot()), 4)
        entries = [prefix + os.urandom(96) for _ in range(ENTRY_COUNT)]
        await liar.broadcast_request(lying_voter.encode_contribution(position, entries))

    results, observer = [], cluster.nodes[0]
    with lying_voter.run_lying_voter(cluster, cluster.nodes[5], forward_invented_entries):
        cluster.sleep_until(cluster.get_next_rotation(0) + 8)
        first_height, end_slot = (
            observer.get_metric("ledger_height"),
            cluster.get_slot() + MEASURED_SLOTS,
        )
        while cluster.get_slot() < end_slot:
            results.append(cluster.run_client("list", "--core", 0, timeout_secs=60))
            time.sleep(5 if results[-1].status == 0 else 0)
        require(observer.get_metric("ledger_height") > first_height + 10, "the ledger is halted")
        status = cluster.get_status()

    failures = [each for each in results if each.status != 0 or package_hash not in each.stdout]
    assert not failures, (
        f"{len(failures)} of {len(results)} listings failed: {failures[0].last_error}; status has "
        f"{ {name: value for name, value in status.items() if name.endswith('_validators')} }"
    )
