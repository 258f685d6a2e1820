"""All validators of an earlier release stop, and start upgraded with clocks that are ahead by more
than the retention period. They delete a package that is retained. In the control, they run for
some slots after the upgrade, and then restart with those clocks.
"""

import signal
import time

import pytest

from support import BINARY, IS_CONTROL, get_release_binary, require

RETENTION_SECS = 300
OFFSET_SECS = 400


def stop_all_nodes(cluster):
    for node in cluster.nodes:
        node.stop(signal.SIGTERM)


@pytest.mark.parametrize("release", ["6912f48"])
def test_upgrade_with_jump_deletes_data(cluster, release):
    cluster.binary = get_release_binary(release)
    cluster.start(retention_slots=RETENTION_SECS, has_fake_clocks=True)
    path, start_time = cluster.create_file(100_000), time.monotonic()
    result = cluster.submit_file(path)
    require(result.status == 0, f"no receipt before the upgrade: {result.last_error}")
    # The old release first saves `state/settled-end` after 32 settled slots.
    cluster.sleep_until(70)
    stop_all_nodes(cluster)

    cluster.binary = BINARY
    if IS_CONTROL:
        cluster.start_nodes(cluster.nodes)
        cluster.sleep_slots(15)
        stop_all_nodes(cluster)
    for node in cluster.nodes:
        node.set_clock_offset(OFFSET_SECS)
    cluster.start_nodes(cluster.nodes)
    cluster.sleep_slots(15)
    for node in cluster.nodes:
        node.set_clock_offset(0)
    cluster.sleep_slots(10)
    cluster.wait_until_ready(cluster.nodes)

    record_counts = [node.get_metric("store_records") for node in cluster.nodes]
    result = cluster.run_client(
        "fetch", "file", "--receipt", f"{path}.receipt", "--output", "fetched", timeout_secs=140
    )
    age_secs = round(time.monotonic() - start_time)
    require(age_secs < RETENTION_SECS, f"the package is {age_secs} s old")
    if result.status == 0:
        require((cluster.directory / "fetched").read_bytes() == path.read_bytes(), "other bytes")
        print(f"the package is readable, with store_records={record_counts}")
        return
    raise AssertionError(
        f"after {age_secs} of {RETENTION_SECS} s of retention, store_records={record_counts}, and fetch says: {result.last_error}"
    )
