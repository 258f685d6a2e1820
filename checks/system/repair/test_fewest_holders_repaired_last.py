"""Packages with the fewest holders are repaired last, if the validators that lack them have newer gaps.

Three of 12 validators miss the old packages together, and then each misses newer ones alone, before
its slow repair has ended. The old packages have 9 holders, and the newer ones 11. When half of all
missing shards are restored, the old ones must be among them. The control has no newer packages.
"""

from support import IS_CONTROL, require, require_within, stored_shards

FILE_BYTES, OLD_COUNT, NEW_COUNT = 1_000_000, 12, 32


def certify_packages(cluster, package_count):
    packages = stored_shards.certify_packages(cluster, package_count, FILE_BYTES, 2)
    # No guarantor pushes their shards any more.
    cluster.sleep_slots(4)
    return packages


def restart_nodes(cluster, nodes, repair_mbit):
    for node in nodes:
        if not node.has_exited():
            node.stop()
        node.write_config(f"repair_mbit = {repair_mbit}")
    cluster.start_nodes(nodes)


def test_fewest_holders_repaired_last(cluster):
    cluster.start(validator_count=12)
    nodes = cluster.nodes[:3]
    for node in nodes:
        node.stop()
    old_packages, new_packages = certify_packages(cluster, OLD_COUNT), []
    for node in [] if IS_CONTROL else nodes:
        restart_nodes(cluster, [other for other in nodes if other is not node], 1)
        if not node.has_exited():
            node.stop()
        new_packages += certify_packages(cluster, NEW_COUNT)

    def count_missing(packages):
        return sum(len(stored_shards.list_unclaimed(cluster, node, packages)) for node in nodes)

    restart_nodes(cluster, nodes, 4)
    old_count, new_count = count_missing(old_packages), count_missing(new_packages)
    require(old_count >= OLD_COUNT, f"only {old_count} old shards are missing")
    require(IS_CONTROL or new_count > 2 * old_count, f"only {new_count} new shards are missing")
    remaining_count = new_count // 2
    require_within(
        lambda: count_missing(old_packages + new_packages) <= remaining_count, 90, "repair advances"
    )
    missing_counts = count_missing(old_packages), count_missing(new_packages)
    assert missing_counts[0] <= old_count / 4, (
        f"the missing shards of old packages went from {old_count} to {missing_counts[0]}, while those "
        f"of newer packages with more holders went from {new_count} to {missing_counts[1]}"
    )
