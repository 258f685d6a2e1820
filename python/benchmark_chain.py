"""Submits one chain through the Rust library, Python and JSON-RPC in turn, on a running devnet.

Each block imports the first segment of its parent. Its latency is from its due time until it and
all its ancestors have verified receipts whose reports the builder has computed itself.
"""

import argparse
import asyncio
import json
import os
import time
from base64 import b64decode, b64encode
from collections.abc import AsyncIterator, Awaitable
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path
from statistics import median
from urllib.request import ProxyHandler, Request, build_opener

from coreguard import (
    SEGMENT_SIZE,
    ChainSubmitter,
    Client,
    Import,
    Network,
    Package,
    Receipt,
    build_package,
    load_key,
)

# The default of `ChainSubmitter`.
MAX_IN_FLIGHT = 16
RPC_TIMEOUT_SECS = 120

Confirmation = tuple[float, Receipt]
"""A block's latency in milliseconds, and its receipt."""


@dataclass(frozen=True)
class Workload:
    devnet: Path
    core: int
    blocks: list[bytes]
    interval_ms: int

    async def iterate_blocks(self) -> AsyncIterator[tuple[float, bytes]]:
        """Yields the due time and the data of each block, once it is due."""
        start = time.perf_counter()
        for index, data in enumerate(self.blocks):
            due_time = start + index * self.interval_ms / 1000
            await asyncio.sleep(due_time - time.perf_counter())
            yield due_time, data


async def time_receipt(due_time: float, pending: Awaitable[Receipt]) -> Confirmation:
    receipt = await pending
    return 1000 * (time.perf_counter() - due_time), receipt


async def submit_with_rust(client: Client, workload: Workload, example: Path) -> list[Confirmation]:
    arguments = (workload.devnet, workload.core, len(workload.blocks[0]), workload.interval_ms)
    process = await asyncio.create_subprocess_exec(
        example, *map(str, arguments), stdin=asyncio.subprocess.PIPE, stdout=asyncio.subprocess.PIPE
    )
    output, _ = await process.communicate(b"".join(workload.blocks))
    if process.returncode != 0:
        raise RuntimeError(f"{example} exited with status {process.returncode}")
    return [
        (float(latency_ms), await client.verify_receipt(bytes.fromhex(receipt)))
        for latency_ms, receipt in map(str.split, output.decode().splitlines())
    ]


async def submit_with_python(client: Client, workload: Workload) -> list[Confirmation]:
    key = load_key(workload.devnet / "builder.key")
    tasks: list[asyncio.Task[Confirmation]] = []
    async with ChainSubmitter(client, key, workload.core) as chain:
        async for due_time, data in workload.iterate_blocks():
            pending = await chain.submit_block(data, parent_imports=[0] if tasks else [])
            tasks.append(asyncio.create_task(time_receipt(due_time, pending)))
        return await asyncio.gather(*tasks)


def call_submit_and_wait(url: str, package: Package) -> bytes:
    """Returns the receipt file of `package`."""
    extrinsics = [b64encode(each).decode() for each in package.split_extrinsics()]
    parameters = [package.core, b64encode(package.encoding).decode(), extrinsics]
    call = {"jsonrpc": "2.0", "id": 1, "method": "coreguard_submitAndWait", "params": parameters}
    request = Request(url, json.dumps(call).encode(), {"Content-Type": "application/json"})
    with build_opener(ProxyHandler({})).open(request, timeout=RPC_TIMEOUT_SECS) as response:
        reply = json.load(response)
    if "error" in reply:
        raise RuntimeError(f"coreguard_submitAndWait failed: {reply['error']}")
    return b64decode(reply["result"]["receipt"])


async def submit_with_rpc(client: Client, workload: Workload) -> list[Confirmation]:
    """The validator checks no report, so `client` verifies each receipt and computes its report."""
    key, loop = load_key(workload.devnet / "builder.key"), asyncio.get_running_loop()
    record = json.loads((workload.devnet / "network.json").read_text())["first_record"]
    url = f"http://{record['roster']['validators'][0]['address']}/"

    async def confirm_block(
        package: Package, parent: Awaitable[Confirmation] | None, executor: ThreadPoolExecutor
    ) -> Receipt:
        reply = loop.run_in_executor(executor, call_submit_and_wait, url, package)
        if parent:
            await parent
        expected_report, contents = await asyncio.gather(client.compute_report(package), reply)
        receipt = await client.verify_receipt(contents)
        if receipt.report != expected_report:
            raise ValueError(f"the report of package 0x{package.hash.hex()} is false")
        return receipt

    tasks: list[asyncio.Task[Confirmation]] = []
    imports: list[Import] = []
    with ThreadPoolExecutor(MAX_IN_FLIGHT) as executor:
        async for due_time, data in workload.iterate_blocks():
            package = build_package(client.network, key, workload.core, data, imports=imports)
            imports = [Import(package.hash, 0, is_by_package=True)]
            pending = confirm_block(package, tasks[-1] if tasks else None, executor)
            tasks.append(asyncio.create_task(time_receipt(due_time, pending)))
        return await asyncio.gather(*tasks)


async def check_chain(client: Client, blocks: list[bytes], receipts: list[Receipt]) -> None:
    """Requires that each of `receipts` has the data of its block, and imports from its parent."""
    expected_imports: list[bytes] = []
    for index, (data, receipt) in enumerate(zip(blocks, receipts, strict=True)):
        receipt.report.verify_file(data)
        bundle = await client.fetch_bundle(receipt.guarantee)
        if [segment.data for segment in bundle.imports] != expected_imports:
            raise ValueError(f"block {index} does not import the first segment of its parent")
        expected_imports = [data[:SEGMENT_SIZE].ljust(SEGMENT_SIZE, b"\0")]


async def compare_interfaces(arguments: argparse.Namespace) -> None:
    blocks = [os.urandom(arguments.block_len) for _ in range(arguments.block_count)]
    network = Network.load(arguments.devnet / "network.json")
    # Each interface has its own core, so that no package repeats one that is already certified.
    for core, name in enumerate(("Rust", "Python", "JSON-RPC")):
        workload = Workload(arguments.devnet, core, blocks, arguments.interval_ms)
        async with Client(network) as client:
            if name == "Rust":
                confirmations = await submit_with_rust(client, workload, arguments.example)
            elif name == "Python":
                confirmations = await submit_with_python(client, workload)
            else:
                confirmations = await submit_with_rpc(client, workload)
            await check_chain(client, blocks, [receipt for _, receipt in confirmations])
        latencies = sorted(latency_ms for latency_ms, _ in confirmations)
        print(
            f"{name}: {len(latencies)} blocks, median {median(latencies):.0f} ms, "
            f"p90 {latencies[len(latencies) * 9 // 10]:.0f} ms, maximum {latencies[-1]:.0f} ms"
        )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("example", type=Path, help="the `time_chain` example of coreguard-client")
    parser.add_argument("devnet", type=Path, help="the directory of a devnet with 3 or more cores")
    parser.add_argument("--block-count", type=int, default=40)
    parser.add_argument("--block-len", type=int, default=700_000)
    parser.add_argument("--interval-ms", type=int, default=500)
    asyncio.run(compare_interfaces(parser.parse_args()))


if __name__ == "__main__":
    main()
