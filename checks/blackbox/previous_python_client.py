"""Submits and fetches a file with the Python client that is first on `sys.path`.

Arguments: the client's source directory, a core, the file and the path of the receipt."""

import asyncio
import importlib
import json
import sys
from pathlib import Path


async def submit_and_fetch(core: int, data: bytes, receipt_path: Path) -> None:
    coreguard = importlib.import_module("coreguard")
    network = coreguard.Network.load("network.json")
    package = coreguard.build_package(network, coreguard.load_key("builder.key"), core, data)
    print(f"sending package 0x{package.hash.hex()}", file=sys.stderr, flush=True)
    async with coreguard.Client(network) as client:
        receipt = await client.submit_package(package)
        receipt_path.write_bytes(receipt.encode())
        guarantee = await client.find_guarantee(package.hash)
        print(json.dumps({"is_exact": await client.fetch_file(guarantee) == data}))


if __name__ == "__main__":
    sys.path[0], core, file, receipt_path = sys.argv[1:]
    asyncio.run(submit_and_fetch(int(core), Path(file).read_bytes(), Path(receipt_path)))
