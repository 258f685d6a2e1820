"""The report hashes that a new follower of core 0 returns."""

import asyncio
import json

import coreguard

from blackbox.wire import parse_hex

DURATION_SECS = 12


def follow_with_cli(cluster, from_slot):
    arguments = ["follow", "--core", 0, "--from-slot", from_slot]
    lines = cluster.run_client(*arguments, timeout_secs=DURATION_SECS).stdout.splitlines()
    return [parse_hex(json.loads(line)["report_hash"]) for line in lines]


async def follow_with_python(cluster, from_slot):
    """Also returns the exception that ended the follower, if any."""
    network, hashes = coreguard.Network.load(cluster.network_path), []
    cursor = coreguard.Cursor.create(network, [0], from_slot=from_slot)
    try:
        async with coreguard.Client(network) as client, asyncio.timeout(DURATION_SECS):
            follower = client.follow_packages(cursor)
            while True:
                hashes.append((await anext(follower)).report.hash)
    except TimeoutError:
        return hashes, None
    except (coreguard.CoreguardError, ValueError) as error:
        return hashes, error
