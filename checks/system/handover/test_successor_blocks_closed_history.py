"""If a third is down soon after a takeover, `follow` returns no package of long closed slots.

In the control, the two validators stop after the successor has closed its predecessor's slots.
"""

import re

from support import IS_CONTROL, require, wait_until


def test_successor_blocks_closed_history(cluster):
    cluster.start(slot_ms=300, epoch_slots=30, rotation_slots=5, horizon_epochs=2)
    package_hash = cluster.submit_file(cluster.create_file(1000)).fields["package_hash"]
    cluster.sleep_slots(60)
    cluster.authority.kill()
    cluster.authority.wait()
    predecessor = cluster.replace_validator(0)
    predecessor.stop()
    successor = cluster.nodes[0]

    log_path = cluster.directory / "authority.log"
    log_path.unlink()
    cluster.horizon_epochs = 100
    cluster.start_authority()
    match = wait_until(lambda: re.search(r"first_epoch=(\d+)", log_path.read_text()), 20)
    require(match, "the authority signed no record")
    cluster.sleep_until(int(match[1]) * cluster.epoch_slots + (60 if IS_CONTROL else 12))
    counts = [successor.get_metric(f"{name}") for name in ("unsynced_slots", "missing_shards")]
    print(f"the successor's unsynced slots and missing shards: {counts}")
    for node in cluster.nodes[4:]:
        node.stop()

    result = cluster.run_client("follow", "--core", 0, timeout_secs=45)
    is_returned = package_hash in result.stdout
    assert is_returned, f"is_returned is {is_returned} after 150 slots: {result.last_error}"
