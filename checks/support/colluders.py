"""Two colluding guarantors of core 0, and the reads of a package hash that they dispute."""

import asyncio
import signal
import time
from contextlib import contextmanager

import coreguard
import coreguard_7ca1b54f as old_client

from blackbox.merkle import compute_segments_root

from .liar import run_event_loop
from .mocks import MockGuarantors

DATA = b"pay Alice"


@contextmanager
def run_colluders(cluster):
    """Yields the mocks, the slot in which they may sign, and a function that runs a coroutine."""
    slot = cluster.get_next_rotation(4)
    nodes = cluster.get_guarantors(0, slot)[:2]
    cluster.sleep_until(slot - 4)
    for node in nodes:
        node.stop(signal.SIGTERM)
    mocks = MockGuarantors(cluster, nodes)
    with run_event_loop() as run_coroutine:
        run_coroutine(mocks.__aenter__())
        try:
            cluster.sleep_until(slot + 0.5)
            yield mocks, slot, run_coroutine
        finally:
            run_coroutine(mocks.__aexit__())


def submit_parent(cluster):
    """Returns the hash and the data of a certified package."""
    path = cluster.create_file(100)
    return bytes.fromhex(cluster.submit_file(path).fields["package_hash"][2:]), path.read_bytes()


def sign_importer(mocks, slot, parent_hash, parent_data, shard_holders=None):
    """Signs the report that is correct if the package of `parent_hash` exported `parent_data`."""
    key = old_client.load_key(mocks.cluster.directory / "builder-0.key")
    imports = [old_client.Import(parent_hash, 0, True)]
    package = old_client.build_package(
        mocks.network, key, 0, DATA, imports=imports, anchor_slot=slot
    )
    gas = -(-(len(DATA) + 2 * old_client.SEGMENT_SIZE) // 8)
    refinement = old_client.Refinement(len(DATA).to_bytes(4, "little"), gas, [DATA])
    segment = old_client.Segment(0, parent_data.ljust(old_client.SEGMENT_SIZE, b"\0"), ())
    mappings = {parent_hash: compute_segments_root([segment.data])}
    return mocks.sign_guarantee(package, refinement, [segment], mappings, shard_holders)


async def save_receipt(cluster, guarantee):
    async with old_client.Client(cluster.load_network()) as client:
        receipt = await client.collect_receipt(guarantee)
    (cluster.directory / "correct.receipt").write_bytes(receipt.encode())


def list_failed_reads(cluster, report):
    """Returns the names of the interfaces that do not resolve the package hash of `report`."""

    async def find_report():
        async with coreguard.Client(coreguard.Network.load(cluster.network_path)) as client:
            try:
                return (await client.find_guarantee(report.package_hash)).report.hash
            except coreguard.CoreguardError as error:
                print(f"Python: {error!r}")

    failures = ["Python's find_guarantee"] * (asyncio.run(find_report()) != report.hash)
    package_hash = f"0x{report.package_hash.hex()}"
    submit = ["submit", "--key", "builder-0.key", "--core", 1, "--file", cluster.create_file(100)]
    submit += ["--receipt", "importer.receipt"]
    for arguments in [
        [*submit, "--import-package", f"{package_hash}:0", "--timeout-secs", 60],
        ["fetch", "file", "--package", package_hash, "--output", "output"],
    ]:
        start_time = time.monotonic()
        result = cluster.run_client(*arguments)
        duration = time.monotonic() - start_time
        print(f"{arguments[0]}: exit {result.status} after {duration:.0f} s: {result.last_error}")
        failures += [arguments[0]] * (result.status != 0)
    return failures
