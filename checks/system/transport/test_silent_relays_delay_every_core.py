"""Two of nine validators accept shards as relays of one row, and never answer. A small package of a
core that they do not guard must be certified within a slot. In the control, they are down.
"""

import asyncio
import signal
import time

from support import IS_CONTROL
from support.liar import run_event_loop
from support.mocks import MockGuarantors

SLOT_SECS, PACKAGE_COUNT = 6, 3


def enable_relays(nodes):
    for node in nodes:
        node.write_config('shard_relay = "always"')


def test_silent_relays_delay_every_core(cluster):
    cluster.start(
        validator_count=9, slot_ms=SLOT_SECS * 1000, rotation_slots=60, prepare_nodes=enable_relays
    )
    relays = cluster.nodes[:2]
    for node in relays:
        node.stop(signal.SIGTERM)
    if not IS_CONTROL:
        mocks = MockGuarantors(cluster, relays)
        mocks.handlers[212] = lambda _stream: asyncio.sleep(60)
        with run_event_loop() as run_coroutine:
            run_coroutine(mocks.__aenter__())
    cluster.sleep_slots(1)
    core = next(core for core in range(3) if not {*relays} & {*cluster.get_guarantors(core, 0)})
    durations = []
    for _ in range(PACKAGE_COUNT):
        start_time = time.monotonic()
        result = cluster.submit_file(cluster.create_file(200), "--timeout-secs", 40, core=core)
        durations.append(float("inf") if result.status else round(time.monotonic() - start_time, 1))
    # The first package may be the one that reveals the relays.
    assert min(durations[1:]) <= SLOT_SECS, f"seconds until each receipt: {durations}"
