"""A retry after a put's timeout certifies a second package inside the first one's signing window.

In the control the timeout is long, so the 503 comes from the quorum check.
"""

import signal
import time

from support import BASE_PORT, IS_CONTROL, require, send_http_request

GATEWAY_PORT = BASE_PORT + 50


def test_gateway_retry_after_timeout_signs_second_package(cluster):
    cluster.start(epoch_slots=600, rotation_slots=20)
    options = ["--key", "builder-0.key", "--core", 0, "--timeout-secs", 90 if IS_CONTROL else 4]
    cluster.start_gateway(GATEWAY_PORT, *options)
    slot = cluster.get_next_rotation()
    guarantors = cluster.get_guarantors(0, slot)
    paused = [node for node in cluster.nodes if node not in guarantors][:2]
    cluster.sleep_until(slot + 0.1)
    for node in paused:
        node.process.send_signal(signal.SIGSTOP)
    status, body = send_http_request(GATEWAY_PORT, "/put", b"batch", 20)
    require(status == 503, f"the first put got {status}: {body}")
    for node in paused:
        node.process.send_signal(signal.SIGCONT)
    time.sleep(4)
    status, body = send_http_request(GATEWAY_PORT, "/put", b"batch", 20)
    require(status == 200, f"the retry got {status}: {body}")
    require(cluster.get_slot() < slot + 20, "the retry ended after the signing window")
    cluster.sleep_slots(5)
    packages = cluster.run_client("list", "--core", 0).fields["packages"]
    anchors = [package["anchor_slot"] for package in packages if package["is_certified"]]
    assert len(anchors) <= 1, f"the input has certified packages in slots {anchors}"
