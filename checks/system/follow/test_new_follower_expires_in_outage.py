"""A new follower that starts while a third of the validators are down ends as an expired cursor."""

import asyncio

import coreguard

from support import IS_CONTROL, require

RETENTION_SLOTS = 100
OUTAGE_SECS = 10
FOLLOW_SECS = 22


async def follow_in_python(cluster):
    """Returns the package count, and the error that ended the follower."""
    network, package_count = coreguard.Network.load(cluster.network_path), 0
    async with coreguard.Client(network) as client:
        try:
            async with asyncio.timeout(FOLLOW_SECS):
                async for _ in client.follow_packages(coreguard.Cursor.create(network, [0])):
                    package_count += 1
        except TimeoutError:
            return package_count, None
        except coreguard.ExpiredCursorError as error:
            return package_count, error


async def run_followers(cluster, stopped_nodes):
    arguments = ["follow", "--core", 0]
    command = asyncio.to_thread(cluster.run_client, *arguments, timeout_secs=FOLLOW_SECS)
    followers = asyncio.gather(command, follow_in_python(cluster))
    await asyncio.sleep(OUTAGE_SECS)
    await asyncio.to_thread(cluster.start_nodes, stopped_nodes)
    return await followers


def test_new_follower_expires_in_outage(cluster):
    cluster.start(slot_ms=300, retention_slots=RETENTION_SLOTS)
    end_slot = cluster.get_slot() + RETENTION_SLOTS + 25
    while cluster.get_slot() < end_slot:
        result = cluster.submit_file(cluster.create_file(100))
        require(result.status == 0, result.last_error)
        cluster.sleep_slots(2)
    stopped_nodes = [] if IS_CONTROL else cluster.nodes[:2]
    for node in stopped_nodes:
        node.stop()
    result, (python_count, python_error) = asyncio.run(run_followers(cluster, stopped_nodes))
    cli_error = None if result.status is None else result.last_error
    assert not cli_error and not python_error, (
        f"`follow` printed {len(result.stdout.splitlines())} packages, with error {cli_error}; Python returned {python_count}, with error {python_error}"
    )
