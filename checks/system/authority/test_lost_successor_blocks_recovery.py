"""`network recover` refuses a halted ledger if only the present roster has lost its quorum.

The keys of one validator and of one scheduled successor are lost. The other validators, including
that successor's predecessor, are down during the takeover, and then start again. In the control,
they keep running, so that the ledger halts only after the takeover.
"""

import re

from support import IS_CONTROL, require, require_within, wait_until
from support.cluster import Node
from support.operator_steps import run_recovery
from support.split_records import stop_authority, stop_nodes


def test_lost_successor_blocks_recovery(cluster):
    cluster.start(slot_ms=500, epoch_slots=10, rotation_slots=5, horizon_epochs=4)
    cluster.submit_file(cluster.create_file(10_000)).require_success()
    stop_authority(cluster)
    predecessor = cluster.replace_validator(0)
    cluster.horizon_epochs = 6
    result = cluster.run_command(*cluster.get_authority_arguments(), "--once")
    result.require_success()
    cluster.horizon_epochs = 4
    takeover_slot = int(re.search(r'"first_epoch":(\d+)', result.stderr)[1]) * cluster.epoch_slots
    require(cluster.get_slot() < takeover_slot - 4, f"too late for slot {takeover_slot}")

    lost_nodes, survivors = cluster.nodes[:2], [predecessor, *cluster.nodes[2:]]
    for node in lost_nodes:
        node.stop()
    if not IS_CONTROL:
        stop_nodes(survivors)
    cluster.sleep_until(takeover_slot + 10)
    if not IS_CONTROL:
        cluster.start_nodes(survivors, Node.is_listening)

    def is_ledger_halted():
        return cluster.get_status("--samples", 0)["is_ledger_halted"]

    require_within(is_ledger_halted, 60, "the ledger is halted", 1)
    for index, node in enumerate(lost_nodes):
        cluster.replace_validator(index, f'lost_predecessor = "{node.keys["ed25519"]}"')
    require_within(lambda: all(map(Node.is_listening, cluster.nodes)), 30, "all validators listen")
    result = run_recovery(cluster)
    cluster.start_authority()

    assert wait_until(lambda: is_ledger_halted() is False, 30, 1), result.last_error
    result = cluster.submit_file(cluster.create_file(10_000), "--timeout-secs", 40)
    assert result.status == 0, result.last_error
