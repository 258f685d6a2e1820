"""A rollup's blocks in a pipeline."""

import asyncio
import os
import subprocess
import sys
import time
from dataclasses import replace
from pathlib import Path

import pytest
from harness import BINARY, ROOT, generate_data, start_devnet

from coreguard import (
    SEGMENT_SIZE,
    ChainSubmitter,
    Client,
    Journal,
    OutcomeUnknownError,
    Program,
    ProgramFailedError,
    RejectedError,
)


def generate_block(index):
    return generate_data(2 * SEGMENT_SIZE, seed=index)


async def submit_blocks(chain, count):
    blocks = []
    for index in range(chain.next_index, chain.next_index + count):
        parent_imports = [1] if index else []
        blocks.append(
            await chain.submit_block(generate_block(index), parent_imports=parent_imports)
        )
    return blocks


async def check_chain(client, blocks):
    """Requires that each block has its data, and imports that of its parent."""
    for block in blocks:
        receipt = await block
        receipt.report.verify_file(generate_block(block.index))
        bundle = await client.fetch_bundle(receipt.guarantee)
        expected = [generate_block(block.index - 1)[SEGMENT_SIZE:]] if block.index else []
        assert [segment.data for segment in bundle.imports] == expected


async def test_chain_moves_to_a_fallback_core_after_its_guarantors_are_killed():
    with start_devnet(validators=9, slot_ms=1000, rotation_slots=600) as devnet:
        async with (
            Client(devnet.network) as client,
            ChainSubmitter(client, devnet.key, 0, fallback_cores=[1], max_in_flight=4) as chain,
        ):
            (first,) = await submit_blocks(chain, 1)
            guarantee = (await first).guarantee
            blocks = await submit_blocks(chain, 4)
            devnet.kill_validators(index for index, _ in guarantee.signatures)
            blocks += await submit_blocks(chain, 8)
            await check_chain(client, [first, *blocks])
            assert (await blocks[-1]).report.core != guarantee.report.core


async def test_killed_builder_resumes_with_the_same_packages(devnet, client):
    script = """
async def main():
    async with Client(network) as client:
        async with ChainSubmitter(client, key, 0, journal_path="chain.journal") as chain:
            first = await chain.submit_block(b"block 0")
            blocks = [await chain.submit_block(b"block %d" % i, parent_imports=[0]) for i in (1, 2)]
            open("block-0.receipt", "wb", buffering=0).write((await first).encode())
            print((await blocks[0]).report.package_hash.hex(), flush=True)
            os.kill(os.getpid(), 9)
asyncio.run(main())
"""
    process = await asyncio.to_thread(devnet.run_script, script)
    assert process.returncode == -9, process.stderr
    parent = await client.verify_receipt((devnet.directory / "block-0.receipt").read_bytes())
    await devnet.wait_for_slot(devnet.network.parameters.get_current_slot() + 1)
    path = devnet.directory / "chain.journal"
    resumed = ChainSubmitter(client, devnet.key, 0, journal_path=path, first_index=1, parent=parent)
    async with resumed as chain:
        with pytest.raises(ValueError, match="other content for block 1"):
            await chain.submit_block(b"a fork", parent_imports=[0])
        with pytest.raises(BlockingIOError):
            await ChainSubmitter(client, devnet.key, 0, journal_path=path).__aenter__()
        blocks = [await chain.submit_block(b"block %d" % i, parent_imports=[0]) for i in (1, 2, 3)]
        receipts = await asyncio.gather(*blocks)
    assert receipts[0].report.package_hash.hex() == process.stdout.strip()
    receipts[2].report.verify_file(b"block 3")
    async with ChainSubmitter(client, devnet.key, 0, journal_path=path):
        pass


async def test_failed_block_stops_its_descendants_but_not_its_ancestors(devnet, client):
    async with ChainSubmitter(client, devnet.key, 1) as chain:
        with pytest.raises(ValueError, match="which has 0 exports"):
            await chain.submit_block(b"block 0", parent_imports=[0])
        first = await chain.submit_block(b"block 0")
        invalid = await chain.submit_block(b"block 1", imports=[(bytes([7] * 32), 0)])
        descendant = await chain.submit_block(b"block 2", parent_imports=[0])
        (await first).report.verify_file(b"block 0")
        for block in (invalid, descendant):
            with pytest.raises(OutcomeUnknownError, match="stopped at block 1"):
                await block
    with pytest.raises(OutcomeUnknownError, match="closed"):
        await chain.submit_block(b"block 3")


async def test_only_the_rejected_block_raises_rejected_error(devnet, client):
    parent = await client.submit_package(devnet.build_package(0, b"one segment"))
    async with ChainSubmitter(client, devnet.key, 0, first_index=5) as chain:
        rejected = await chain.submit_block(b"block 5", imports=[(parent.report.segments_root, 1)])

        async def confirm_block():
            return await (await chain.submit_block(b"a later block"))

        # The first may be in flight when the chain stops, and the second is never sent.
        for _ in range(2):
            index = chain.next_index
            with pytest.raises(OutcomeUnknownError, match=f"block {index} is unknown") as later:
                await confirm_block()
            assert (later.value.block_index, later.value.cause.block_index) == (index, 5)
            assert isinstance(later.value.cause, RejectedError)
        with pytest.raises(RejectedError) as own:
            await rejected
        assert own.value.block_index == 5


async def test_failed_program_stops_the_chain_and_raises_its_receipt(devnet, client):
    async with ChainSubmitter(client, devnet.key, 0) as chain:
        failed = await chain.submit_block(b"", program=Program(b"not a program", export_count=1))
        with pytest.raises(OutcomeUnknownError, match="program failed with BadCode"):
            await (await chain.submit_block(b"block 1", parent_imports=[0]))
        with pytest.raises(ProgramFailedError) as error:
            await failed
    assert error.value.block_index == 0
    assert not (await client.verify_receipt(error.value.receipt.encode())).report.is_successful


@pytest.mark.parametrize("options", [{"max_in_flight": 0}, {"fallback_cores": [3]}])
async def test_invalid_options_are_refused(devnet, client, options):
    with pytest.raises(ValueError, match=r"max_in_flight is 0|core is 3"):
        await ChainSubmitter(client, devnet.key, 0, **options).__aenter__()


@pytest.mark.parametrize("interval_ms", [0, 250])
def test_rust_python_and_rpc_confirm_the_same_chain(interval_ms):
    """The script checks each block's report, data and imports."""
    example = Path(BINARY).parent / "examples/time_chain"
    options = ["--block-count=8", "--block-len=100000", f"--interval-ms={interval_ms}"]
    with start_devnet(validators=9) as devnet:
        command = [sys.executable, ROOT / "python/benchmark_chain.py", example, devnet.directory]
        output = subprocess.check_output([*command, *options], text=True, timeout=300)
    counts = [line.split(",")[0] for line in output.splitlines()]
    assert counts == [f"{name}: 8 blocks" for name in ("Rust", "Python", "JSON-RPC")]


def test_extrinsics_are_split_only_if_the_package_specifies_their_length(devnet):
    package = devnet.build_package(0, generate_data(100_000))
    assert [len(each) for each in package.split_extrinsics()] == [98_496, 1_504]
    with pytest.raises(ValueError, match="has 1 bytes, expected 100000"):
        replace(package, extrinsic_data=b"a").split_extrinsics()
    with pytest.raises(ValueError, match="is no package"):
        replace(package, encoding=b"").split_extrinsics()


async def test_cancellation_after_the_start_releases_the_journal(devnet, client, tmp_path):
    path = tmp_path / "journal"
    chain = ChainSubmitter(client, devnet.key, 0, journal_path=path, first_index=1)
    entry = asyncio.create_task(chain.__aenter__())
    await asyncio.sleep(0)
    # The native call ends while the event loop is blocked.
    deadline = time.monotonic() + 60
    while chain.next_index != 1:
        assert time.monotonic() < deadline
    if not entry.cancel():
        await chain.__aexit__()
    await asyncio.wait([entry])
    async with ChainSubmitter(client, devnet.key, 0, journal_path=path):
        pass


def test_forked_child_does_not_keep_the_journal_of_its_dead_parent_locked(devnet):
    script = """
journal = Journal("forked.journal")
reader, writer = os.pipe()
if child_id := os.fork():
    os.read(reader, 1)
    print(child_id, flush=True)
    os.kill(os.getpid(), 9)
os.closerange(0, 3)
os.write(writer, b"x")
os.read(os.pipe()[0], 1)
"""
    process = devnet.run_script(script)
    assert process.returncode == -9, process.stderr
    try:
        with Journal(devnet.directory / "forked.journal"):
            pass
    finally:
        os.kill(int(process.stdout), 9)
