"""One rollup submits eight packages of 1,000 bytes per slot, and two others on its core submit one.

No guarantor may refuse a rollup's first package of a slot as RateLimited. In the control, only two
rollups use the core.
"""

import time
from concurrent.futures import ThreadPoolExecutor

from support import IS_CONTROL

SLOT_COUNT = 34
RATE_LIMITED_TEXT = "admission rate is exceeded"
EXTRA_PACKAGE_COUNT = 7


def test_first_package_rate_limited(cluster):
    builder_count = 2 if IS_CONTROL else 3
    cluster.start(slot_ms=2000, builder_count=builder_count)

    def submit_package(path, builder_index, slot):
        start_time = time.monotonic()
        result = cluster.submit_file(path, "--timeout-secs", 16, builder_index=builder_index)
        return slot, builder_index, time.monotonic() - start_time, result

    first_slot, futures = int(cluster.get_slot()) + 1, []
    with ThreadPoolExecutor(200) as pool:
        for slot in range(first_slot, first_slot + SLOT_COUNT):
            cluster.sleep_until(slot + 0.05)
            for index in range(builder_count):
                futures.append(pool.submit(submit_package, cluster.create_file(1000), index, slot))
            cluster.sleep_until(slot + 0.4)
            for _ in range(EXTRA_PACKAGE_COUNT):
                pool.submit(submit_package, cluster.create_file(1000), 0, slot)
    outcomes = [future.result() for future in futures]
    refused = [outcome for outcome in outcomes if RATE_LIMITED_TEXT in outcome[3].stderr]
    for slot, builder_index, duration_secs, result in refused[:3]:
        line = next(line for line in result.stderr.splitlines() if RATE_LIMITED_TEXT in line)
        print(f"slot {slot}, rollup {builder_index}, {duration_secs:.1f} s: {line[:300]}")
    assert not refused, (
        f"{len(refused)} of {len(outcomes)} first packages were refused as RateLimited; the slowest took {max(outcome[2] for outcome in outcomes):.1f} s with 2 s slots"
    )
