"""A load of small packages from several processes, and a slow downlink."""

import asyncio
import multiprocessing
import os
import time
from contextlib import contextmanager, suppress
from dataclasses import dataclass

from coreguard import Client, CoreguardError, Network, build_package, load_key

from support import require_within, run_checked


@dataclass(frozen=True)
class Submitted:
    """A package that got its receipt at the Unix time `receipt_time`."""

    receipt_time: float
    core: int
    anchor_slot: int
    package_hash: str


def submit_packages(cluster, core, rate, stop_event, path, create_data):
    """Submits up to `rate` packages per second to `core`, and appends each receipt to `path`."""

    async def submit_package(client, network, key, output, permits):
        with suppress(CoreguardError):
            package = build_package(network, key, core, create_data())
            receipt = await client.submit_package(package, timeout_secs=10, report_check=False)
            report = receipt.guarantee.report
            output.write(f"{time.time()} {core} {report.anchor_slot} {report.package_hash.hex()}\n")
        permits.release()

    async def submit_until_stopped():
        network = Network.load(cluster.network_path)
        key, permits = load_key(cluster.directory / "builder-0.key"), asyncio.Semaphore(64)
        with open(path, "w", buffering=1) as output:
            async with Client(network) as client, asyncio.TaskGroup() as tasks:
                due_time, deadline = time.monotonic(), time.monotonic() + 900
                while not stop_event.is_set() and time.monotonic() < deadline:
                    await permits.acquire()
                    due_time = max(due_time + 1 / rate, time.monotonic() - 0.05)
                    if (delay := due_time - time.monotonic()) > 0:
                        await asyncio.sleep(delay)
                    tasks.create_task(submit_package(client, network, key, output, permits))

    asyncio.run(submit_until_stopped())


class Load:
    def __init__(self, paths):
        self.paths = paths

    def read_lines(self):
        texts = [path.read_text() for path in self.paths if path.exists()]
        return [line for text in texts for line in text.split("\n")[:-1]]

    def count_receipts(self):
        return len(self.read_lines())

    def list_receipts(self):
        rows = map(str.split, self.read_lines())
        receipts = [Submitted(float(t), int(core), int(slot), hash) for t, core, slot, hash in rows]
        return sorted(receipts, key=lambda receipt: receipt.receipt_time)


@contextmanager
def run_load(cluster, cores, rate_per_core, create_data=lambda: os.urandom(16)):
    """Runs one submitting process for each of `cores`."""
    context = multiprocessing.get_context("fork")
    stop_event = context.Event()
    paths = [cluster.directory / f"load-{next(cluster.file_numbers)}" for _ in cores]
    processes = [
        context.Process(
            target=submit_packages,
            args=(cluster, core, rate_per_core, stop_event, path, create_data),
            daemon=True,
        )
        for core, path in zip(cores, paths, strict=True)
    ]
    for process in processes:
        process.start()
    try:
        yield Load(paths)
    finally:
        stop_event.set()
        for process in processes:
            process.join(15)
            process.kill()


def certify_packages(cluster, package_count, rate_per_core=400, **options):
    """Returns at least `package_count` packages with receipts, on two cores."""
    with run_load(cluster, [0, 1], rate_per_core, **options) as load:

        def is_done():
            return load.count_receipts() >= package_count

        require_within(is_done, 600, f"{package_count} packages have receipts", 1)
    return load.list_receipts()


def limit_downlink(node, kbit):
    """Limits the UDP traffic to `node`, with a queue of 200 ms."""
    rate, match = f"rate {kbit}kbit", f"match ip dport {node.port} 0xffff"
    for command in [
        "qdisc add dev lo root handle 1: htb default 0",
        f"class add dev lo parent 1: classid 1:2 htb {rate} quantum 1500 burst 16k cburst 16k",
        f"qdisc add dev lo parent 1:2 bfifo limit {max(kbit * 25, 70_000)}",
        f"filter add dev lo parent 1: protocol ip u32 match ip protocol 17 0xff {match} flowid 1:2",
    ]:
        run_checked("tc", *command.split())


def get_downlink_bytes():
    """Returns the bytes that have passed the limit of `limit_downlink`."""
    output = run_checked("tc", "-s", "class", "show", "dev", "lo", capture_output=True).stdout
    return int(output.split("Sent ")[1].split()[0])
