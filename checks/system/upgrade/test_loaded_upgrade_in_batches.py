"""Upgrades a loaded network from 0.4.0 in the batches of `status --groups`, and rolls it back.

Neither direction may fail a submission, pause receipts or blocks, or split the final order.
With CONTROL=1, no validator restarts.
"""

import itertools
import json
import os
import signal
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager

from support import BINARY, IS_CONTROL, get_release_binary, require, require_within, wait_until
from support.operator_steps import list_faults, stop_authority
from support.package_load import run_load

VALIDATOR_COUNT = 9
RATE_PER_CORE = 4
MAX_RECEIPT_GAP_SECS = 2
# One block interval, and a silent leader's timeout of up to two seconds for each of a batch's two.
MAX_BLOCK_GAP_SECS = 5


@contextmanager
def repeat_in_background(function, interval_secs):
    """Yields the growing list of `(end time, result)` of the calls of `function`."""
    results, stop_event = [], threading.Event()

    def repeat_call():
        while not stop_event.wait(interval_secs):
            result = function()
            results.append((time.time(), result))

    with ThreadPoolExecutor(1) as executor:
        future = executor.submit(repeat_call)
        try:
            yield results
        finally:
            stop_event.set()
            future.result()


def run_client(cluster, binary, *arguments):
    return cluster.run_process([binary, *arguments, "--network", "network.json", "--json"], 60)


def start_follower(cluster, binary, *options):
    """Returns a function that reads the follower's package hashes."""
    path = cluster.directory / f"follow-{next(cluster.file_numbers)}"
    cores = [item for core in range(cluster.core_count) for item in ("--core", core)]
    command = [binary, "follow", "--network", "network.json", "--json", *cores, *options]
    with open(path, "w") as output, open(f"{path}.log", "w") as log:
        cluster.open_process(command, stdout=output, stderr=log)
    return lambda: [json.loads(line)["package_hash"] for line in path.read_text().split("\n")[:-1]]


def install_binary(cluster, binary):
    """Follows the operator guide's rolling upgrade, and then restarts the authority."""
    pending = set(range(VALIDATOR_COUNT))
    while pending:
        require_within(
            lambda: not list_faults(cluster, "--samples", 0).keys() - {"incomplete_validators"},
            30,
            "all validators are up",
        )
        batches = cluster.get_status("--groups", "--samples", 0)["restart_batches"]
        batch = max((pending.intersection(batch) for batch in batches), key=len)
        pending -= batch
        nodes = [] if IS_CONTROL else [cluster.nodes[index] for index in batch]
        for node in nodes:
            node.stop(signal.SIGTERM)
        for node in nodes:
            node.start(binary)
        cluster.wait_until_ready(nodes)
        print(f"slot {cluster.get_slot():.0f}: validators {batch} are ready", flush=True)
        cluster.sleep_slots(3)
    stop_authority(cluster)
    cluster.binary = binary
    cluster.start_authority()
    cluster.binary = BINARY


def compute_max_gap(times, start_time, end_time):
    times = [start_time, *sorted(t for t in times if start_time < t < end_time), end_time]
    return round(max(later - earlier for earlier, later in itertools.pairwise(times)), 2)


def test_loaded_upgrade_in_batches(cluster):
    release_binary = get_release_binary("e94e9b63")
    binaries = {"0.4.0": release_binary, "new": BINARY}
    cluster.binary = release_binary
    # Short epochs make schedule records final during both directions.
    cluster.start(validator_count=VALIDATOR_COUNT, epoch_slots=30, horizon_epochs=2)
    cluster.binary, cores = BINARY, range(cluster.core_count)
    final_followers = {name: start_follower(cluster, b, "--final") for name, b in binaries.items()}
    live_followers = {name: start_follower(cluster, b) for name, b in binaries.items()}
    clients = itertools.cycle(itertools.product(cores, binaries.values()))

    def submit_file():
        (core, binary), path = next(clients), cluster.create_file(100_000)
        arguments = ["--key", "builder-0.key", "--core", core, "--file", path]
        return path, run_client(cluster, binary, "submit", *arguments, "--receipt", f"{path}.r")

    def get_height():
        return max(node.get_metric("ledger_height") or 0 for node in cluster.nodes[::3])

    phases = {}
    with (
        run_load(cluster, cores, RATE_PER_CORE, lambda: os.urandom(2_000)) as load,
        repeat_in_background(submit_file, 1) as submissions,
        repeat_in_background(get_height, 0.25) as heights,
    ):
        cluster.sleep_slots(5)
        for name, binary in [("0.4.0", None), ("upgrade", BINARY), ("rollback", release_binary)]:
            start_time = time.time()
            if binary:
                install_binary(cluster, binary)
            cluster.sleep_slots(10)
            phases[name] = start_time, time.time()

    receipts = load.list_receipts()
    block_times = {height: end_time for end_time, height in reversed(heights)}.values()
    gaps = {}
    for name, (start_time, end_time) in phases.items():
        times = [[each.receipt_time for each in receipts if each.core == core] for core in cores]
        receipt_gap = max(compute_max_gap(each, start_time, end_time) for each in times)
        gaps[name] = receipt_gap, compute_max_gap(block_times, start_time, end_time)
        receipt_count = sum(start_time < each.receipt_time < end_time for each in receipts)
        duration = end_time - start_time
        print(f"{name}: {duration:.0f} s, {receipt_count} receipts, gaps {gaps[name]} s")
        assert receipt_count > 0.97 * duration * RATE_PER_CORE * len(cores), name
    errors = [result.last_error for _, (_, result) in submissions if result.status != 0]
    assert not errors
    assert all(r <= MAX_RECEIPT_GAP_SECS and b <= MAX_BLOCK_GAP_SECS for r, b in gaps.values())

    expected = {each.package_hash.removeprefix("0x") for each in receipts}
    expected = {f"0x{each}" for each in expected}
    expected |= {result.fields["package_hash"] for _, (_, result) in submissions}
    require(len(submissions) > 20, f"only {len(submissions)} files were submitted")
    for name, binary in binaries.items():
        final_followers[f"late {name}"] = start_follower(cluster, binary, "--final")
    for name, read_hashes in [*final_followers.items(), *live_followers.items()]:
        wait_until(lambda read_hashes=read_hashes: expected <= set(read_hashes()), 90, 1)
        hashes = read_hashes()
        assert len(expected - set(hashes)) == 0, f"the follower of {name} omits packages"
        assert len(hashes) == len(set(hashes)), f"the follower of {name} repeats packages"
    orders = [read_hashes() for read_hashes in final_followers.values()]
    assert all(order == orders[0] for order in orders)
    print(f"{len(orders)} followers have one order of {len(orders[0])}; {len(expected)} receipts")

    for _, (path, _) in submissions[::5]:
        for binary in binaries.values():
            arguments = ["--from-shards", "--receipt", f"{path}.r", "--output", "fetched"]
            run_client(cluster, binary, "fetch", "file", *arguments).require_success()
            assert (cluster.directory / "fetched").read_bytes() == path.read_bytes()
    assert wait_until(lambda: not list_faults(cluster), 30), list_faults(cluster)
    assert cluster.get_status()["fewest_holders"] == VALIDATOR_COUNT
