"""A validator that has found more than 16,384 damaged entries repairs only those, and calls itself whole.

Validator 0 stores about 24,000 small packages, and then the entries of its section are overwritten
with zeros. The test waits until it has found the damage, and until its metrics and `status` call it
whole again. It must then serve every shard. In the control only a quarter of the section is zeroed.
"""

import random

from support import IS_CONTROL, require, require_within, stored_shards, wait_until

PACKAGE_COUNT, SAMPLE_COUNT = 24_000, 300
FIRST_ENTRY_OFFSET = 3 * 4096


def zero_entries(node, fraction):
    [path] = (node.data_directory / "sections").iterdir()
    byte_count = int((path.stat().st_size - FIRST_ENTRY_OFFSET) * fraction)
    with open(path, "r+b") as file:
        file.seek(FIRST_ENTRY_OFFSET)
        file.write(bytes(byte_count))


def test_large_damage_is_forgotten(cluster):
    cluster.start(slot_ms=400, validator_count=9)
    node = cluster.nodes[0]
    packages = stored_shards.certify_packages(cluster, PACKAGE_COUNT)
    require_within(node.is_whole, 30, "validator 0 is whole")
    cluster.sleep_slots(10)

    zero_entries(node, 0.25 if IS_CONTROL else 0.95)
    require_within(lambda: node.get_metric("missing_shards"), 90, "the scrub finds the damage")
    cluster.sleep_slots(2)
    found = node.get_metrics("missing_shards", "store_damaged_records")
    is_whole = wait_until(lambda: node.is_whole() and cluster.is_reported_complete(0), 120)
    require(is_whole, "validator 0 has not finished its repair")
    metrics = node.get_metrics("missing_shards", "store_damaged_records", "unsynced_slots")

    sample = random.sample(packages, SAMPLE_COUNT)
    unserved = stored_shards.list_unserved(cluster, node, sample)
    assert not unserved, (
        f"after the scrub ({found}), validator 0 is whole by status and by {metrics}, but does not "
        f"serve {len(unserved)} of {SAMPLE_COUNT} sampled shards of {len(packages)} packages"
    )
