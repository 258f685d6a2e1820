"""Upgrades one guarantor of a group from `release`, and stops another. The remaining two refuse a
large package. In the control both of them are upgraded.
"""

import signal

import pytest

from support import IS_CONTROL, get_release_binary, require
from support.releases import upgrade_node

PACKAGE_COUNT = 3
FILE_LEN = 10_000_000


@pytest.mark.parametrize("release", ["e1ce96c", "5c6e8ca", "7ca1b54f"])
def test_mixed_group_refuses_long_upload(cluster, release):
    cluster.binary = get_release_binary(release)
    # One rotation spans the run.
    cluster.start(rotation_slots=300, epoch_slots=300)
    first, second, third = cluster.get_guarantors(0, 0)
    for node in [first, second] if IS_CONTROL else [first]:
        upgrade_node(node)
        cluster.wait_until_ready([node])
    cluster.sleep_slots(4)
    third.stop(signal.SIGTERM)
    cluster.sleep_slots(8)
    require(cluster.submit_file(cluster.create_file(1_000)).status == 0, "no receipt")
    results = [
        cluster.submit_file(cluster.create_file(FILE_LEN), "--timeout-secs", "8")
        for _ in range(PACKAGE_COUNT)
    ]
    errors = [result.last_error for result in results if result.status != 0]
    assert not errors, f"{len(errors)} of {PACKAGE_COUNT} large packages failed: {errors[:1]}"
