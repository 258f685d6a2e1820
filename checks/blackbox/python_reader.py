"""Prints the packages of core 0 as JSON lines, with the repository's Python client.

Argument: `list` or `follow`."""

import asyncio
import importlib
import json
import sys
from pathlib import Path
from typing import Any


def print_guarantee(guarantee: Any) -> None:
    print(json.dumps({"package_hash": "0x" + guarantee.report.package_hash.hex()}), flush=True)


async def print_packages(method: str) -> None:
    coreguard = importlib.import_module("coreguard")
    network = coreguard.Network.load("network.json")
    async with coreguard.Client(network) as client:
        if method == "list":
            for package in await client.list_packages(0):
                print_guarantee(package.guarantee)
        else:
            async for guarantee in client.follow_packages(coreguard.Cursor.create(network, [0])):
                print_guarantee(guarantee)


if __name__ == "__main__":
    sys.path[0] = str(Path(__file__).parents[2] / "python/src")
    asyncio.run(print_packages(sys.argv[1]))
