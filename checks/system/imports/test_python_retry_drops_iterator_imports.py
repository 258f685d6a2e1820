"""A repeated `submit_resumable` call certifies a package without the imports of its iterator."""

import asyncio
from contextlib import suppress

import coreguard

from support import IS_CONTROL, SetupError

IMPORT_COUNT = 2


async def count_certified_imports(cluster, root):
    """Returns `None` if the client refuses an iterator."""
    network = coreguard.Network.load(cluster.network_path)
    key = coreguard.load_key(cluster.directory / "builder-0.key")
    imports = ((root, index) for index in range(IMPORT_COUNT))
    imports = list(imports) if IS_CONTROL else imports
    async with coreguard.Client(network) as client:
        with coreguard.Journal(cluster.directory / "journal") as journal:

            async def submit_block(timeout_secs):
                return await client.submit_resumable(
                    key, 0, b"block 2", journal, imports=imports, timeout_secs=timeout_secs
                )

            for node in cluster.nodes:
                node.stop()
            try:
                with suppress(coreguard.UnavailableError):
                    await submit_block(3)
                    raise SetupError("the submission succeeded in the outage")
            except TypeError:
                return None
            await asyncio.to_thread(cluster.start_nodes, cluster.nodes)
            return (await submit_block(90)).report.digests[0].import_count


def test_python_retry_drops_iterator_imports(cluster):
    cluster.start()
    root = cluster.submit_file(cluster.create_file(9_000)).fields["segments_root"]
    count = asyncio.run(count_certified_imports(cluster, bytes.fromhex(root[2:])))
    if count is None:
        print("submit_resumable refuses an iterator")
        return
    assert count == IMPORT_COUNT, f"the certified package has {count} of {IMPORT_COUNT} imports"
