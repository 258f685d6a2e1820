"""`follow --final --archive` fails if a package expired while a late archive was copying it.

Five archives start at different times under load. In the control, they start before the load.
"""

import time
from concurrent.futures import ThreadPoolExecutor

from support import IS_CONTROL, require

STORES = [f"store-{index}" for index in range(5)]
LOAD_SECS = 60


def test_late_archive_of_busy_core_fails_follower(cluster):
    def publish_files(prefix):
        index = 0
        while time.monotonic() < end_time:
            cluster.publish_file(f"{prefix}-{(index := index + 1)}")
            time.sleep(0.2)

    def start_writers():
        for store in STORES:
            time.sleep(0 if IS_CONTROL else 9.1)
            arguments = ["archive", "--network", "network.json", "--core", 0, "--store", store]
            cluster.spawn_process([cluster.binary, *arguments], cluster.directory / f"{store}.log")

    cluster.start(slot_ms=500, retention_slots=30)
    end_time = time.monotonic() + LOAD_SECS
    with ThreadPoolExecutor() as pool:
        loads = [pool.submit(publish_files, prefix) for prefix in ["a", "b"]]
        start_writers()
        for load in loads:
            load.result()
    cluster.sleep_slots(8)
    errors = {}
    for store in STORES:
        arguments = ["follow", "--final", "--archive", store, "--core", 0]
        result = cluster.run_client(*arguments, timeout_secs=5)
        require(result.status or result.stdout, f"no output for {store}: {result.stderr}")
        if not result.stdout:
            errors[store] = result.last_error
    assert not errors, f"follow has printed no package: {errors}"
