"""Python calls the outcome of a package beyond the limits unknown, and advises a resubmission."""

import asyncio

import coreguard

from support import IS_CONTROL


async def submit_packages(cluster):
    network = coreguard.Network.load(cluster.network_path)
    key = coreguard.load_key(cluster.directory / "builder-0.key")
    async with coreguard.Client(network) as client:

        async def submit_data(data, imports=()):
            package = coreguard.build_package(network, key, 0, data, imports=imports)
            return (await client.submit_package(package, timeout_secs=30)).report

        parents = [await submit_data(bytes([index])) for index in range(8 if IS_CONTROL else 9)]
        unknown_count = 0
        for data, imports in [
            (b"block", [(each.package_hash, 0, True) for each in parents]),
            (bytes(4104 if IS_CONTROL else 4200), [(parents[0].segments_root, 0)] * 3072),
        ]:
            try:
                await submit_data(data, imports)
            except (coreguard.OutcomeUnknownError, coreguard.RejectedError, ValueError) as error:
                print(f"{len(data)} bytes and {len(imports)} imports: {error!r}")
                unknown_count += isinstance(error, coreguard.OutcomeUnknownError)
        assert not unknown_count, f"{unknown_count} of 2 packages gave OutcomeUnknownError"


def test_python_oversize_outcome_unknown(cluster):
    cluster.start()
    asyncio.run(submit_packages(cluster))
