"""The desired state has DNS names, and the authority's name server stops answering. The schedule's
parameters are those of the operator guide. All validators stay at their scheduled addresses.

In the control the name server keeps answering.
"""

import time
from functools import partial

from support import BASE_PORT, IS_CONTROL, require_within, send_http_request, wait_until
from support.name_server import NameServer, assign_names

MONITOR_PORT = BASE_PORT + 100
WATCH_SECS = 130


def test_dns_outage_blocks_authority(cluster):
    name_server = NameServer("127.0.0.53", {})
    cluster.create_network(
        rotation_slots=5,
        validator_count=9,
        slot_ms=2000,
        epoch_slots=10,
        horizon_epochs=2,
        prepare_nodes=partial(assign_names, cluster, name_server, ["127.0.0.1"]),
    )
    cluster.start_nodes(cluster.nodes)
    cluster.start_authority("--listen", f"127.0.0.1:{MONITOR_PORT}")
    authority = cluster.authority
    require_within(
        lambda: send_http_request(MONITOR_PORT, "/ready")[0] == 200, 30, "authority is ready"
    )

    name_server.is_silent = not IS_CONTROL
    start_time, samples = time.monotonic(), []
    while time.monotonic() < start_time + WATCH_SECS:
        status = cluster.get_status_fields("live_count", "has_schedule_ended")
        health = send_http_request(MONITOR_PORT, "/health", timeout_secs=3)[0]
        if (status, health) not in samples[-1:]:
            print(f"{time.monotonic() - start_time:.0f} s: {status}, authority /health: {health}")
        samples.append((status, health))
        time.sleep(2)
    authority.terminate()
    has_exited = bool(wait_until(lambda: authority.poll() is not None, 15))
    ended_count = sum(status["has_schedule_ended"] for status, _ in samples)
    timeout_count = sum(health == 0 for _, health in samples)
    summary = f"of {len(samples)} samples, the schedule had ended in {ended_count} and /health timed out in {timeout_count}; exit within 15 s of SIGTERM: {has_exited}"
    assert ended_count == 0 and timeout_count <= 1, summary
