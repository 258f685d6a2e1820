"""A rollback to 0.4.0 after a period of full disks drops final blocks, and the ledger forks.

The disks refuse a schedule record, so each checkpoint gets a `Record::Schedule`. Release 0.4.0 cannot
decode it, and ignores every block and vote after it. The disks have space again before the validators
stop. Five of six return with 0.4.0, and the sixth returns later. The control restarts without a rollback.
"""

import signal
import time

from blackbox.namespaces import mount_tmpfs
from support import BINARY, IS_CONTROL, get_release_binary, require_within, wait_until
from support.disks import fill_disk

FULL_DISK_SLOTS = 150
MIN_APPENDED_BLOCK_COUNT = 4


def mount_disks(nodes):
    for node in nodes:
        mount_tmpfs(node.data_directory, 32 << 20)


def read_generations(nodes):
    """Returns the first bytes of each state log, which only a checkpoint changes."""
    paths = [node.data_directory / f"ledger/ledger.{index}" for node in nodes for index in (0, 1)]
    return [path.read_bytes()[:64] for path in paths]


def test_rollback_drops_final_blocks(cluster):
    binary = BINARY if IS_CONTROL else get_release_binary("e94e9b63")
    options = {"slot_ms": 400, "epoch_slots": 15, "rotation_slots": 5, "horizon_epochs": 2}
    cluster.start(**options, prepare_nodes=mount_disks)
    cluster.submit_file(cluster.create_file(1_000)).require_success()
    *nodes, last_node = cluster.nodes
    for node in cluster.nodes:
        fill_disk(node)
    cluster.sleep_slots(FULL_DISK_SLOTS)

    def append_blocks_without_checkpoint():
        generations = read_generations(cluster.nodes)
        height = last_node.get_metric("ledger_height") + MIN_APPENDED_BLOCK_COUNT
        wait_until(lambda: last_node.get_metric("ledger_height") >= height, 30, 0.05)
        return read_generations(cluster.nodes) == generations

    require_within(append_blocks_without_checkpoint, 120, "blocks follow the last checkpoint")
    for node in cluster.nodes:
        (node.data_directory / "other").unlink()
    time.sleep(1)
    final_height = min(node.get_metric("ledger_height") for node in cluster.nodes)
    for node in cluster.nodes:
        node.process.send_signal(signal.SIGTERM)
    for node in cluster.nodes:
        node.process.wait(30)

    # Four validators are no quorum, so their heads are those of their logs.
    for node in nodes[:4]:
        node.start(binary)
    require_within(lambda: all(node.is_listening() for node in nodes[:4]), 30, "they listen")
    time.sleep(3)
    heights = [node.get_metric("ledger_height") for node in nodes[:4]]
    nodes[4].start(binary)
    wait_until(lambda: nodes[0].get_metric("ledger_height") > final_height + 3, 60)
    last_node.start()

    def list_conflict_heights():
        return list(
            filter(None, (node.get_metric("ledger_conflict_height") for node in cluster.nodes))
        )

    conflict_heights = wait_until(list_conflict_heights, 15)
    assert max(heights) >= final_height and not conflict_heights, (
        f"block {final_height} was final on all validators; the heads after the restart are {heights}, "
        f"and ledger_conflict_height is {conflict_heights}"
    )
