"""A gateway of release 0.3.0 puts on an upgraded network, and a new gateway reads its input."""

import os

import pytest

from support import BASE_PORT, BINARY, get_release_binary, send_http_request

WRITER_PORT, READER_PORT = BASE_PORT + 190, BASE_PORT + 191


@pytest.mark.ci
def test_earlier_gateway_is_upgraded_last(cluster):
    cluster.start()
    cluster.binary = get_release_binary("7ca1b54f")
    cluster.start_gateway(WRITER_PORT, "--key", "builder-0.key", "--core", 0)
    cluster.binary = BINARY
    cluster.start_gateway(READER_PORT)
    data = os.urandom(100_000)
    status, commitment = send_http_request(WRITER_PORT, "/put", data, timeout_secs=30)
    assert (status, len(commitment)) == (200, 75), commitment
    path = f"/get/0x{commitment.hex()}"
    assert send_http_request(READER_PORT, path, timeout_secs=30) == (200, data)
