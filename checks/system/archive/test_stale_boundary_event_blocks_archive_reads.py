"""Validators keep single old events as boundaries, and then refuse every read of those indices."""

import os
from collections import Counter

from support import BINARY, IS_CONTROL, require
from support.gateways import (
    READER_PORT,
    WRITER_OPTIONS,
    WRITER_PORT,
    get_event_index,
    get_input,
    put_input,
)

ARCHIVE = ["archive", "--network", "network.json", "--core", "0", "--store", "archive"]
# Validators keep a boundary only if the core has no event between two flushes, which are ten
# slots apart. The control puts for as long, without such a pause.
PAUSE_SLOTS = 0 if IS_CONTROL else 22
PUT_SLOTS = 170


def test_stale_boundary_event_blocks_archive_reads(cluster):
    cluster.start(slot_ms=500, retention_slots=40, state_header="block_ms = 250\n")
    cluster.start_gateway(WRITER_PORT, *WRITER_OPTIONS)
    cluster.spawn_process([BINARY, *ARCHIVE], cluster.directory / "archive.log")
    inputs, end_slot = {}, cluster.get_slot() + PUT_SLOTS
    while cluster.get_slot() < end_slot:
        for data in [os.urandom(1_000) for _ in range(3)]:
            inputs[put_input(data)] = data
        cluster.sleep_slots(PAUSE_SLOTS)
    result = cluster.run_command(*ARCHIVE, "--once")
    require(result.fields["cores"][0]["lost_events"] == [], f"a gap: {result.stdout}")

    cluster.start_gateway(READER_PORT, "--archive", "archive")
    failures = {}
    for commitment, data in inputs.items():
        status, body = get_input(commitment)
        if (status, body) != (200, data):
            failures[get_event_index(commitment)] = status, body[:200]
    assert not failures, (
        f"of {len(inputs)} archived inputs, the gets of the events {list(failures)} failed: "
        f"{Counter(failures.values())}"
    )
