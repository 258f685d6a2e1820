"""A rollup's sequencer, which uses `ChainSubmitter` as python/README.md describes.

Its arguments are a directory, a seed, the block interval in seconds, the end index and the cores.
It continues after the last receipt of the directory, which also has `INDEX.sent` for each block.
"""

import asyncio
import itertools
import sys
from pathlib import Path

import coreguard

from .scripted.trace import get_block_content

MISMATCH_STATUS = 3
UNKNOWN_STATUS = 4
BLOCK_TIMEOUT_SECS = 30


async def save_receipts(directory: Path, blocks: asyncio.Queue[coreguard.PendingBlock]) -> None:
    while True:
        block = await blocks.get()
        (directory / "new").write_bytes((await block).encode())
        (directory / "new").replace(directory / f"{block.index}.receipt")
        blocks.task_done()


async def run_chain(
    directory: Path, seed: int, interval_secs: float, end_index: int, cores: list[int]
) -> None:
    network, key = coreguard.Network.load("network.json"), coreguard.load_key("builder.key")
    first_index = next(i for i in itertools.count() if not (directory / f"{i}.receipt").exists())
    parent, blocks = None, asyncio.Queue[coreguard.PendingBlock]()
    async with coreguard.Client(network) as client:
        if first_index:
            parent_path = directory / f"{first_index - 1}.receipt"
            parent = await client.verify_receipt(parent_path.read_bytes())
        chain = coreguard.ChainSubmitter(
            *(client, key, cores[0]),
            fallback_cores=cores[1:],
            journal_path=directory / "journal",
            first_index=first_index,
            parent=parent,
        )
        async with chain, asyncio.TaskGroup() as tasks:
            saver = tasks.create_task(save_receipts(directory, blocks))
            for index in range(first_index, end_index):
                if not (marker := directory / f"{index}.sent").exists():
                    await asyncio.sleep(interval_secs)
                    marker.touch()
                data = get_block_content(seed, index).generate_bytes()
                block = await chain.submit_block(
                    data, parent_imports=[0] * bool(index), timeout_secs=BLOCK_TIMEOUT_SECS
                )
                blocks.put_nowait(block)
            await blocks.join()
            saver.cancel()


def main() -> int:
    directory, seed, interval_secs, end_index, *cores = sys.argv[1:]
    options = int(seed), float(interval_secs), int(end_index), [*map(int, cores)]
    status = 0
    try:
        asyncio.run(run_chain(Path(directory), *options))
    except* coreguard.ReportMismatchError as errors:
        error = errors.exceptions[0]
        assert isinstance(error, coreguard.ReportMismatchError)
        Path(directory, f"{error.receipt.report.hash.hex()}.mismatch").touch()
        status = MISMATCH_STATUS
    except* coreguard.UnavailableError as errors:
        print(errors.exceptions[0], file=sys.stderr)
        status = status or UNKNOWN_STATUS
    return status


if __name__ == "__main__":
    sys.exit(main())
