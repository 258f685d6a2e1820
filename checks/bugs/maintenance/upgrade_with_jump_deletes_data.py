"""All validators of release 6912f48 stop, and start upgraded with clocks that are ahead by more than
the retention period. They delete a package that is retained. With --control, they run for some
slots after the upgrade, and then restart with those clocks. An argument selects another release."""

import signal
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).parents[1]))
sys.path.insert(0, str(Path(__file__).parents[1] / "upgrade"))
import harness
import releases
from harness import IS_CONTROL, require, run_script

RELEASE = next((each for each in sys.argv[1:] if not each.startswith("--")), "6912f48")
RETENTION_SECS = 300
OFFSET_SECS = 400


def stop_all_nodes(cluster):
    for node in cluster.nodes:
        node.stop(signal.SIGTERM)


def run_scenario(cluster):
    releases.select_release(RELEASE)
    cluster.start(retention_slots=RETENTION_SECS, has_fake_clocks=True)
    path, start_time = cluster.create_file(100_000), time.monotonic()
    result = cluster.submit_file(path)
    require(result.status == 0, f"no receipt before the upgrade: {result.last_error}")
    # The old release first saves `state/settled-end` after 32 settled slots.
    cluster.sleep_until(70)
    stop_all_nodes(cluster)

    harness.BINARY = releases.NEW_BINARY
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

    record_counts = [node.get_metric("coreguard_store_records") for node in cluster.nodes]
    result = cluster.run_client(
        "fetch", "file", "--receipt", f"{path}.receipt", "--output", "fetched", timeout_secs=140
    )
    age_secs = round(time.monotonic() - start_time)
    require(age_secs < RETENTION_SECS, f"the package is {age_secs} s old")
    if result.status == 0:
        require((cluster.directory / "fetched").read_bytes() == path.read_bytes(), "other bytes")
        return False, f"the package is readable, with store_records={record_counts}"
    return True, (
        f"after {age_secs} of {RETENTION_SECS} s of retention, store_records={record_counts}, and "
        f"fetch says: {result.last_error}"
    )


run_script(run_scenario)
