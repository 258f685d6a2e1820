"""Validator 0 holds a record that its five peers contradict. After an outage it is the first to
return, and a gateway starts. Once validator 0 has replaced its record, puts must succeed. In the
control the gateway starts after that replacement.
"""

import os

from support import BASE_PORT, IS_CONTROL, require, send_http_request, wait_until
from support.split_records import split_schedule

GATEWAY_PORT = BASE_PORT + 15


def start_gateway(cluster):
    cluster.start_gateway(GATEWAY_PORT, "--key", "builder-0.key", "--core", 0, "--timeout-secs", 5)
    send_http_request(GATEWAY_PORT, "/ready", timeout_secs=15)
    return cluster.processes[-1]


def test_gateway_keeps_replaced_record(cluster):
    cluster.start(slot_ms=500, epoch_slots=10, rotation_slots=5, horizon_epochs=4)
    node, *others = cluster.nodes
    split_schedule(cluster, 4_000, 16)
    node.start()
    cluster.sleep_until(65)
    gateway = None if IS_CONTROL else start_gateway(cluster)
    for each in others:
        each.start()
    require(wait_until(lambda: node.process.poll() is not None, 30), "validator 0 has not exited")
    node.start()
    cluster.start_authority("--records", "first-host.records")
    cluster.wait_until_ready(cluster.nodes)
    cluster.sleep_until(120)

    statuses = []
    for _ in range(10):
        if gateway is None or gateway.poll() is not None:
            gateway = start_gateway(cluster)
        status, body = send_http_request(GATEWAY_PORT, "/put", os.urandom(100), 20)
        statuses.append(status)
        if status != 200:
            print(body.decode()[:400])
        cluster.sleep_slots(5)
    ready_status = send_http_request(GATEWAY_PORT, "/ready")[0]
    assert set(statuses) == {200}, f"puts give {statuses}, and /ready gives {ready_status}"
