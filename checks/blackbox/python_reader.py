"""Prints the packages of core 0 as JSON lines, with the installed Python client.

Argument: `list` or `follow`."""

import asyncio
import json
import sys

import coreguard


def print_guarantee(guarantee: coreguard.Guarantee) -> None:
    print(json.dumps({"package_hash": "0x" + guarantee.report.package_hash.hex()}), flush=True)


async def print_packages(method: str) -> None:
    network = coreguard.Network.load("network.json")
    async with coreguard.Client(network) as client:
        if method == "list":
            for package in await client.list_packages(0):
                print_guarantee(package.guarantee)
        else:
            async for guarantee in client.follow_packages(coreguard.Cursor.create(network, [0])):
                print_guarantee(guarantee)


if __name__ == "__main__":
    asyncio.run(print_packages(sys.argv[1]))
