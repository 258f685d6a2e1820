"""Two of six validators are down, the clocks jump, and `list` works. Then one of the two returns.
`list` must work again within `MAX_FAILURE_SLOTS`. In the control the clocks do not jump.
"""

from support import IS_CONTROL, require, wait_until

JUMP_SECS = 1_000
# The backoff of `copy_overtaken_reports` reaches its maximum of 64 slots in this time.
OUTAGE_SLOTS = 118
OBSERVED_SLOTS = 70
MAX_FAILURE_SLOTS = 8


def test_quorum_after_jump_stops_listing(cluster):
    cluster.start(slot_ms=400, retention_slots=600, has_fake_clocks=True)
    package_hash = cluster.submit_file(cluster.create_file(20_000)).fields["package_hash"]
    cluster.sleep_slots(30)
    for node in cluster.nodes[4:]:
        node.stop()
    for node in cluster.nodes:
        node.set_clock_offset(0 if IS_CONTROL else JUMP_SECS)
    cluster.sleep_slots(OUTAGE_SLOTS)

    def is_listed():
        result = cluster.run_client("list", "--core", 0)
        return result.status == 0 and package_hash in result.stdout

    print(f"listed during the outage: {is_listed()}")
    cluster.start_nodes([cluster.nodes[4]])
    start_slot, failure_slots = cluster.get_slot(), 0.0
    while (elapsed_slots := cluster.get_slot() - start_slot) < OBSERVED_SLOTS:
        if not is_listed():
            failure_slots = elapsed_slots
        cluster.sleep_slots(1)
    require(wait_until(is_listed, 30, 1), "list does not recover")
    assert failure_slots <= MAX_FAILURE_SLOTS, (
        f"list last failed {failure_slots:.0f} slots after the fifth validator was ready"
    )
