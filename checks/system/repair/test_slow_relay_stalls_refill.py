"""One of nine validators has a slow link, and relays for its row. Another, with a fast link,
refills an empty disk while each core gets one small package per slot. In the control, no link is
slow.
"""

import shutil
import threading
import time
from concurrent.futures import ThreadPoolExecutor

from support import IS_CONTROL, require, wait_until
from support.delay_proxies import DelayProxies

ONE_WAY_DELAY_SECS = 1.2
HISTORY_SLOTS = 9
REFILL_TIMEOUT_SECS = 70
# The limit makes the refill of a short history last about 25 s.
SETTINGS = 'shard_relay = "always"\nrepair_mbit = 1'
HISTORY_FILE_BYTES = 160_000


def submit_packages(cluster, stop_event, package_counts):
    """Submits `package_counts[core]` packages in each slot. Only those of the history are large."""
    with ThreadPoolExecutor(64) as executor:
        while not stop_event.is_set():
            cluster.sleep_until(int(cluster.get_slot()) + 1.05)
            for core, count in enumerate(package_counts):
                for _ in range(count):
                    path = cluster.create_file(HISTORY_FILE_BYTES if count > 1 else 100)
                    executor.submit(cluster.submit_file, path, "--timeout-secs", 10, core=core)


def test_slow_relay_stalls_refill(cluster):
    proxies, stop_event, package_counts = DelayProxies(SETTINGS), threading.Event(), [2, 2, 2]
    cluster.start(
        validator_count=9, slot_ms=6000, rotation_slots=150, prepare_nodes=proxies.prepare_nodes
    )
    arguments = cluster, stop_event, package_counts
    threading.Thread(target=submit_packages, args=arguments, daemon=True).start()
    try:
        cluster.sleep_slots(HISTORY_SLOTS)
        slow_node = cluster.nodes[0]
        core = next(core for core in range(3) if slow_node not in cluster.get_guarantors(core, 0))
        package_counts[:] = [1, 1, 1]
        # This guarantor sends the shards of row 0.
        node = cluster.get_guarantors(core, 0)[0]
        proxies.delay_secs[slow_node.port] = 0 if IS_CONTROL else ONE_WAY_DELAY_SECS
        node.stop()
        shutil.rmtree(node.data_directory)
        node.start()
        start_time = time.monotonic()

        def is_whole():
            names = "ready", "unsynced_slots", "missing_shards", "queueing_delay_microseconds"
            values = [node.get_metric(f"{name}") for name in names]
            print(f"{time.monotonic() - start_time:.0f} s:", dict(zip(names, values, strict=True)))
            return values[:3] == [1, 0, 0]

        has_refilled = wait_until(is_whole, REFILL_TIMEOUT_SECS, 3.3)
        require(node.process.poll() is None, "the refilling validator has exited")
    finally:
        stop_event.set()
    assert has_refilled, f"whole: {has_refilled} after {time.monotonic() - start_time:.0f} s"
