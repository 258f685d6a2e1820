"""Python's `download_file` and `submit_file` replace a key file, which the CLI refuses to do.

In the control, the CLI gets the same output path.
"""

import asyncio
from contextlib import suppress

import coreguard
import pytest

from support import IS_CONTROL


async def write_with_python(cluster, method, path, output_path):
    key = coreguard.load_key(cluster.directory / "builder-0.key")
    async with coreguard.Client(coreguard.Network.load(cluster.network_path)) as client:
        with suppress(ValueError, OSError):
            if method == "download_file":
                await client.download_file(f"{path}.receipt", output_path)
            else:
                await client.submit_file(key, path, output_path)


@pytest.mark.parametrize("method", ["download_file", "submit_file"])
def test_python_download_overwrites_key(cluster, method):
    cluster.start()
    path, key_path = cluster.create_file(20_000), cluster.directory / "builder-0.key"
    cluster.submit_file(path).require_success()
    expected = key_path.read_bytes()
    if not IS_CONTROL:
        asyncio.run(write_with_python(cluster, method, path, key_path))
    elif method == "download_file":
        cluster.run_client("fetch", "file", "--receipt", f"{path}.receipt", "--output", key_path)
    else:
        arguments = ["--key", key_path, "--core", 0, "--file", path, "--receipt", key_path]
        cluster.run_client("submit", *arguments)
    is_key_intact = key_path.read_bytes() == expected
    assert is_key_intact, f"{method} has replaced {key_path.name}"
