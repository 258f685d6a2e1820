"""The gateway answers 200 to a commitment whose segments root is not that of the returned input."""

import os

import pytest

from support import BASE_PORT, IS_CONTROL, require, send_http_request

GATEWAY_PORT = BASE_PORT + 190
# The BLAKE3 hash of one zero byte.
INPUT_HASH = bytes.fromhex("2d3adedff11b61f14c886e35afa036736dcd87a74d27b5c1510225d0f592e213")


@pytest.mark.ci
def test_gateway_serves_unpublished_commitment(cluster):
    cluster.start()
    cluster.start_gateway(GATEWAY_PORT, "--key", "builder-0.key", "--core", 0)

    def create_commitment(data):
        """Puts `data`, and returns the version 0 of one zero byte with the root of `data`."""
        status, certified = send_http_request(GATEWAY_PORT, "/put", data, timeout_secs=30)
        require(status == 200, f"the put failed with {status}")
        return b"\x01\x4a\x00" + certified[3:7] + b"\x01\0\0\0" + certified[17:49] + INPUT_HASH

    path = f"/get/0x{create_commitment(bytes(1)).hex()}"
    require(send_http_request(GATEWAY_PORT, path, timeout_secs=30)[0] == 200, "a get failed")
    commitment = create_commitment(bytes([IS_CONTROL]) + os.urandom(20_000))
    status, _ = send_http_request(GATEWAY_PORT, f"/get/0x{commitment.hex()}", timeout_secs=30)
    assert status == 404, f"a commitment that no input has got status {status}"
