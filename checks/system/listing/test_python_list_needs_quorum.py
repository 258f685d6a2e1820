"""With a third down, Python lists nothing on a network that is older than its retention."""

import asyncio

import coreguard

from support import IS_CONTROL, require


async def list_packages(cluster):
    async with coreguard.Client(coreguard.Network.load(cluster.network_path)) as client:
        return await client.list_packages(0)


def test_python_list_needs_quorum(cluster):
    cluster.start(retention_slots=200, age_secs=0 if IS_CONTROL else 300)
    require(cluster.submit_file(cluster.create_file(100)).status == 0, "submit failed")
    for node in cluster.nodes[:2]:
        node.stop()
    listed = cluster.run_client("list", "--core", 0).fields["packages"]
    require(len(listed) == 1, f"`list` printed {len(listed)} packages, expected 1")
    try:
        packages = asyncio.run(list_packages(cluster))
    except coreguard.UnavailableError as error:
        raise AssertionError(
            f"`list` prints the package, but list_packages raised: {error}"
        ) from error
    assert len(packages) == 1, f"list_packages returned {len(packages)} packages"
