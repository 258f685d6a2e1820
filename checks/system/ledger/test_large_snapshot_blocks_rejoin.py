"""A returning validator never gets the ledger's snapshot, which stays large because it is absent.

While validator 5 is down, validators 0 and 1 lose their section file and repair it. They seal no slot
until every voter has answered, so each later package stays in the ledger's state. The load then ends, and
validator 5 returns behind a slow, otherwise idle link. It must reach the head within the time of
three snapshots. In the control only validator 0 loses its file.
"""

import signal
import time

from support import IS_CONTROL, package_load, require_within, wait_until

PACKAGE_COUNT, ENTRY_BYTES, LINK_KBIT = 30_000, 103, 1000
REJOIN_TIMEOUT_SECS = 100


def test_large_snapshot_blocks_rejoin(cluster):
    cluster.start(slot_ms=500, state_header="packages_per_slot = 512\n")
    cluster.publish_file("first").require_success()
    cluster.sleep_slots(24)
    returning_node, observer = cluster.nodes[5], cluster.nodes[2]
    damaged_nodes = cluster.nodes[: 1 if IS_CONTROL else 2]
    stop_height = observer.get_metric("ledger_height")
    for node in [returning_node, *damaged_nodes]:
        node.stop(signal.SIGTERM)
    for node in damaged_nodes:
        for path in (node.data_directory / "sections").iterdir():
            path.unlink()
    cluster.start_nodes(damaged_nodes)

    def is_refilled():
        return all(node.get_metric("missing_shards") == 0 for node in damaged_nodes)

    require_within(is_refilled, 30, "the lost shards are repaired")

    package_count = len(package_load.certify_packages(cluster, PACKAGE_COUNT))

    def needs_snapshot():
        return observer.get_metric("ledger_height") > stop_height + 40

    require_within(needs_snapshot, 60, "validator 5 needs a snapshot")
    cluster.sleep_slots(25)
    height = observer.get_metric("ledger_height")
    package_load.limit_downlink(returning_node, LINK_KBIT)
    returning_node.start()
    require_within(returning_node.is_listening, 30, "validator 5 listens")
    start_time = time.monotonic()
    has_rejoined = wait_until(
        lambda: (returning_node.get_metric("ledger_height") or 0) >= height, REJOIN_TIMEOUT_SECS, 1
    )
    print(f"has_rejoined={has_rejoined} after {time.monotonic() - start_time:.0f} s")

    names = "ledger_height", "ledger_open_slots", "ledger_halted"
    require_within(lambda: observer.get_metric("ledger_height") > height, 10, "a block is final")
    status = cluster.get_status("--samples", 0)
    warnings = [line for line in returning_node.read_log().splitlines() if " INFO " not in line]
    assert has_rejoined, (
        f"after {REJOIN_TIMEOUT_SECS} s and {package_load.get_downlink_bytes() / 1e6:.1f} MB, "
        f"validator 5 lacks a snapshot of {package_count * ENTRY_BYTES / 1e6:.1f} MB: it has "
        f"{returning_node.get_metrics(*names)} and {returning_node.send_http_request('/ready')}, "
        f"validator 2 has {observer.get_metrics(*names)}; status has "
        f"{ {name: value for name, value in status.items() if name.endswith('_validators')} }; "
        f"its warnings: {warnings[-3:]}"
    )
