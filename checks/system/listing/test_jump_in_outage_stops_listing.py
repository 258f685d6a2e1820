"""Two of six validators are down, and the clocks of the others jump. `list` must still have the
overtaken package. In the control the clocks do not jump.
"""

from support import IS_CONTROL, wait_until

JUMP_SECS = 1_000
TIMEOUT_SECS = 40


def test_jump_in_outage_stops_listing(cluster):
    cluster.start(slot_ms=400, retention_slots=600, has_fake_clocks=True)
    package_hash = cluster.submit_file(cluster.create_file(20_000)).fields["package_hash"]
    cluster.sleep_slots(30)
    for node in cluster.nodes[4:]:
        node.stop()
    for node in cluster.nodes:
        node.set_clock_offset(0 if IS_CONTROL else JUMP_SECS)
    cluster.sleep_slots(15)
    results = []

    def is_listed():
        results.append(cluster.run_client("list", "--core", 0))
        return results[-1].status == 0 and package_hash in results[-1].stdout

    has_bug = not wait_until(is_listed, TIMEOUT_SECS, 1)
    print(f"syncing_validators: {cluster.get_status()['syncing_validators']}")
    assert not has_bug, f"list: exit {results[-1].status} {results[-1].last_error}"
