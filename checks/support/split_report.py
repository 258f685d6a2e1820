"""A report whose holders and non-holders are equally many."""

import shutil
import signal

from . import require


def create_split_report(cluster, is_disk_detached=True):
    """Leaves an uncertified package on three of six validators, and returns its file and them.

    1. The three other validators are down when it is submitted, and its guarantors then stop too.
    2. Those three start, and two guarantors do without their data volumes, if `is_disk_detached`.
    3. The volumes are attached again, and the last guarantor starts.
    """
    slot = cluster.get_next_rotation()
    holders = cluster.get_guarantors(0, slot)
    others = [node for node in cluster.nodes if node not in holders]
    path = cluster.create_file(10_000)
    cluster.sleep_until(slot + 0.1)
    for node in others:
        node.stop()
    result = cluster.submit_file(path, "--timeout-secs", 2)
    require(
        result.status == 1 and "guaranteed" in result.stderr,
        f"no guarantee: {result.stderr[-500:]}",
    )
    for node in holders:
        node.stop()
    cluster.sleep_until(slot + 24)

    detached_nodes = holders[:2] if is_disk_detached else []
    for node in detached_nodes:
        node.data_directory.rename(node.directory / "detached")
    for node in [*holders[:2], *others]:
        node.start()
    cluster.sleep_slots(14)
    for node in holders[:2]:
        node.stop(signal.SIGTERM)
    for node in detached_nodes:
        shutil.rmtree(node.data_directory)
        (node.directory / "detached").rename(node.data_directory)
    cluster.start_nodes(holders)
    cluster.wait_until_ready(cluster.nodes)
    return path, holders
