"""After a reboot of all hosts, each validator starts a few seconds before its data volume is
mounted.

In the control the volumes are mounted first. With `is_single`, only one validator's volume is late.
"""

import hashlib
import signal
import time

import pytest

from support import IS_CONTROL, require_within, run_checked, wait_until


def get_volume(node):
    return node.directory / "volume"


def hash_first_section(node):
    """Returns a hash of the first entry in the volume's oldest section, or None."""
    paths = sorted((get_volume(node) / "sections").iterdir())
    return hashlib.sha256(paths[0].read_bytes()[:4096]).digest() if paths else None


def restart_nodes(cluster):
    for node in cluster.nodes:
        node.stop(signal.SIGTERM)
    cluster.start_nodes(cluster.nodes)


@pytest.mark.parametrize("is_single", [False, True])
@pytest.mark.ci
def test_late_mount_truncates_sections(cluster, is_single):
    cluster.create_network(rotation_slots=5)
    nodes = cluster.nodes
    late_nodes = [] if IS_CONTROL else nodes[:1] if is_single else nodes
    for node in nodes:
        get_volume(node).mkdir()
        node.data_directory.mkdir()
        run_checked("mount", "--bind", get_volume(node), node.data_directory)
    cluster.start_network()
    cluster.publish_file("old").require_success()
    require_within(lambda: all(map(hash_first_section, nodes)), 20, "six shards are stored")
    time.sleep(1)
    for node in nodes:
        node.stop(signal.SIGTERM)
        run_checked("umount", node.data_directory)
    section_hashes = list(map(hash_first_section, nodes))

    for node in nodes:
        if node not in late_nodes:
            run_checked("mount", "--bind", get_volume(node), node.data_directory)
    for node in late_nodes:
        node.start()
    time.sleep(2)
    for node in late_nodes:
        run_checked("mount", "--bind", get_volume(node), node.data_directory)
    time.sleep(3)
    # A service manager restarts a validator that exits.
    for node in nodes:
        if node.has_exited():
            node.start()
    wait_until(lambda: all(node.is_ready() for node in nodes), 20)
    print("/ready:", [node.send_http_request("/ready")[0] for node in nodes])
    print("exit code of the next submit:", cluster.publish_file("new").status)
    time.sleep(3)

    restart_nodes(cluster)
    changed_count = sum(
        hash_first_section(node) != expected
        for node, expected in zip(nodes, section_hashes, strict=False)
    )
    time.sleep(5)
    lost_names = []
    for name in ("old", "new"):
        if (cluster.directory / f"{name}.receipt").exists():
            is_exact, result = cluster.fetch_file(name)
            print(f"fetch {name}:", "exact" if is_exact else result.last_error)
            lost_names += [] if is_exact else [name]
    summary = f"{changed_count} volumes had a retained section overwritten; unreadable certified packages: {lost_names}"
    assert changed_count == 0 and not lost_names, summary
