"""Four validators start once on empty data directories, because their disks are detached. Each
operator then stops the validator, moves the intact section files back and starts it.

In the control the validators do not start before the section files are back.
"""

import signal
import time

import pytest

from support import IS_CONTROL, require_within


def list_sections(data_directory):
    return sorted((data_directory / "sections").iterdir())


def is_serving(node):
    return node.send_http_request("/health")[0] == 200


@pytest.mark.ci
def test_restored_sections_deleted(cluster):
    cluster.create_network(rotation_slots=5)
    nodes, restored_nodes = cluster.nodes, cluster.nodes[:4]
    cluster.start_network()
    cluster.publish_file("block").require_success()
    require_within(
        lambda: all(list_sections(node.data_directory) for node in nodes), 20, "six shards"
    )
    time.sleep(1)
    for node in nodes:
        node.stop(signal.SIGTERM)

    prefixes = {}
    for node in restored_nodes:
        old_directory = node.data_directory.rename(node.directory / "old-disk")
        if not IS_CONTROL:
            cluster.start_nodes([node], is_serving)
            node.stop(signal.SIGTERM)
        (node.data_directory / "sections").mkdir(parents=True, exist_ok=True)
        for path in list_sections(old_directory):
            path = path.rename(node.data_directory / "sections" / path.name)
            prefixes[path] = path.read_bytes()[:4096]
    print("section lengths before the start:", [path.stat().st_size for path in prefixes])

    cluster.start_nodes(nodes, lambda node: node.has_exited() or is_serving(node))
    time.sleep(10)
    print("section lengths after it:", [path.exists() and path.stat().st_size for path in prefixes])
    print("/ready:", [node.send_http_request("/ready")[0] for node in nodes])
    print("warnings:", [line for line in nodes[0].read_log().splitlines() if " INFO " not in line])
    destroyed_count = sum(
        not (path.exists() and path.read_bytes().startswith(prefix))
        for path, prefix in prefixes.items()
    )
    if not destroyed_count and any(node.has_exited() for node in restored_nodes):
        print("the validators refused the directories, and left the sections intact")
        return
    is_exact, result = cluster.fetch_file("block", timeout_secs=160)
    outcome = "the package is readable" if is_exact else f"fetch: {result.last_error}"
    assert is_exact, f"{destroyed_count} intact sections were destroyed; {outcome}"
