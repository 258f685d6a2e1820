"""The desired state has DNS names, and the authority's name server stops answering. The schedule's
parameters are those of the operator guide. All validators stay at their scheduled addresses.

With --control the name server keeps answering.
"""

import time

from harness import (
    BASE_PORT,
    IS_CONTROL,
    Cluster,
    NameServer,
    poll_until,
    request_http,
    run_test,
    wait_until,
)

MONITOR_PORT = BASE_PORT + 100
WATCH_SECS = 130


def test_dns_outage():
    with Cluster(validator_count=9, slot_ms=2000, epoch_slots=10, horizon_epochs=2) as cluster:
        records = {f"validator-{node.index}.test": ["127.0.0.1"] for node in cluster.nodes}
        name_server = NameServer("127.0.0.53", records)
        cluster.set_name_servers("127.0.0.53")
        for node in cluster.nodes:
            node.address = f"validator-{node.index}.test:{node.port}"
        cluster.create_network()
        cluster.start_nodes(cluster.nodes)
        authority = cluster.start_authority("--listen", f"127.0.0.1:{MONITOR_PORT}")
        wait_until(lambda: request_http(MONITOR_PORT, "/ready")[0] == 200, 30, "authority is ready")

        name_server.is_silent = not IS_CONTROL
        start_time, samples = time.monotonic(), []
        while time.monotonic() < start_time + WATCH_SECS:
            status = cluster.get_status("live_count", "has_schedule_ended")
            health = request_http(MONITOR_PORT, "/health")[0]
            if (status, health) not in samples[-1:]:
                print(
                    f"{time.monotonic() - start_time:.0f} s: {status}, authority /health: {health}"
                )
            samples.append((status, health))
            time.sleep(2)
        authority.terminate()
        has_exited = bool(poll_until(lambda: authority.poll() is not None, 15))
        ended_count = sum(status["has_schedule_ended"] for status, _ in samples)
        timeout_count = sum(health is None for _, health in samples)
        summary = (
            f"of {len(samples)} samples, the schedule had ended in {ended_count} and /health timed "
            f"out in {timeout_count}; exit within 15 s of SIGTERM: {has_exited}"
        )
        return ended_count > 0 or timeout_count > 1, summary


run_test(test_dns_outage)
