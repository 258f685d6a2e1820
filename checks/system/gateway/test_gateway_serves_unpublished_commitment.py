"""The gateway answers 200 to a commitment whose segments root is not that of the returned input."""

import os

import pytest

from support import BASE_PORT, IS_CONTROL, require, send_http_request

GATEWAY_PORT = BASE_PORT + 190
ROOT_RANGE = slice(11, 43)


def put_input(data):
    status, commitment = send_http_request(GATEWAY_PORT, "/put", data, timeout_secs=30)
    require(status == 200, f"the put failed with {status}")
    return bytearray(commitment)


@pytest.mark.ci
def test_gateway_serves_unpublished_commitment(cluster):
    cluster.start()
    cluster.start_gateway(GATEWAY_PORT, "--key", "builder-0.key", "--core", 0)
    data = os.urandom(20_000)
    commitment = put_input(os.urandom(100) if IS_CONTROL else data[:100])
    commitment[ROOT_RANGE] = put_input(data)[ROOT_RANGE]
    status, _ = send_http_request(GATEWAY_PORT, f"/get/0x{commitment.hex()}", timeout_secs=30)
    assert status == 404, f"a commitment that no input has got status {status}"
