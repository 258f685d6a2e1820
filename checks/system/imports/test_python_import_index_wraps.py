"""Python's import of segment 32,768 of a package with two segments is certified."""

import asyncio

import coreguard

from support import IS_CONTROL

SEGMENT_INDEX = 2 if IS_CONTROL else 32_768


async def submit_importer(cluster):
    network = coreguard.Network.load(cluster.network_path)
    key = coreguard.load_key(cluster.directory / "builder-0.key")
    async with coreguard.Client(network) as client:
        parent = coreguard.build_package(network, key, 0, bytes(2 * coreguard.SEGMENT_SIZE))
        await client.submit_package(parent)
        imports = [coreguard.Import(parent.hash, SEGMENT_INDEX, is_by_package=True)]
        try:
            package = coreguard.build_package(network, key, 0, b"block", imports=imports)
            receipt = await client.submit_package(package, timeout_secs=30)
        except (coreguard.RejectedError, ValueError) as error:
            print(f"segment index {SEGMENT_INDEX} gave {error!r}")
            return
        [segment] = (await client.fetch_bundle(receipt.guarantee)).imports
        raise AssertionError(
            f"the import of index {SEGMENT_INDEX} is certified as index {segment.index}"
        )


def test_python_import_index_wraps(cluster):
    cluster.start()
    asyncio.run(submit_importer(cluster))
