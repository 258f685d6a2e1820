"""Runs Rust and Python followers as processes, and a liar that invents a report."""

import dataclasses
import json
import sys
import time
from contextlib import contextmanager

from coreguard_7ca1b54f import Cursor
from coreguard_7ca1b54f.report import Position

from blackbox.wire import encode_int, encode_list

from . import BINARY, require, require_within
from .liar import run_liar

INVENTED_HASH = bytes([7] * 32)
PYTHON_FOLLOWER = """
import asyncio, json, sys
from coreguard import Client, Cursor, Network
async def main():
    async with Client(Network.load("network.json")) as client:
        async for guarantee in client.follow_packages(Cursor.load(sys.argv[1])):
            print(json.dumps({"anchor_slot": guarantee.report.anchor_slot}), flush=True)
asyncio.run(main())
"""


def resume_follower(cluster, language, core, anchor_slot, invented_slot=None):
    """Starts a follower whose cursor has advanced to `anchor_slot`. Returns it and its log.

    With `invented_slot`, that cursor has an invented report, as a follower of 0.3.0 saves it."""
    cursor = Cursor.create(cluster.load_network(), [core], from_slot=anchor_slot)
    undecided = [] if invented_slot is None else [Position(invented_slot, INVENTED_HASH)]
    path = cluster.directory / f"{language}-{time.monotonic_ns()}"
    path.write_text(f"{dataclasses.replace(cursor, has_advanced=True, undecided={*undecided})}\n")
    command = [BINARY, "follow", "--network", "network.json", "--core", core, "--json", "--cursor"]
    if language == "python":
        command = [sys.executable, "-c", PYTHON_FOLLOWER]
    log_path = path.with_suffix(".log")
    return cluster.spawn_process([*command, path], log_path), log_path


def check_followers(followers):
    """Prints each result, and asserts that no follower has ended."""
    for name, (process, log_path) in followers.items():
        lines = log_path.read_text().splitlines()
        slots = [json.loads(line)["anchor_slot"] for line in lines if line.startswith("{")]
        error = "" if process.poll() is None else lines[-1][:160]
        print(f"{name}: anchor slots {slots}, exit status {process.poll()} {error}")
    ended = [name for name, (process, _) in followers.items() if process.poll() is not None]
    assert not ended, f"the followers that ended: {ended}"


def wait_for_expiry(cluster, anchor_slot):
    def has_expired():
        result = cluster.run_client(
            "follow", "--core", 0, "--from-slot", anchor_slot, timeout_secs=3
        )
        return "retention starts at" in result.stderr

    require_within(has_expired, 120, f"slot {anchor_slot} has expired")


@contextmanager
def invent_report(cluster, anchor_slot):
    """Stops validator 4, and makes validator 5 list a false report and claim its shard.

    That halts the ledger. Afterwards validator 4 returns, and `anchor_slot` expires while validator
    5 still lies."""
    client_requests = []

    async def send_listing(liar, _stream, request):
        start, end = (int.from_bytes(request[i : i + 4], "little") for i in (0, 4))
        # Validators ask for all cores, and get the truth.
        if request[8] == 0:
            return await liar.forward_request(208, request)
        client_requests.append(request)
        slot = anchor_slot if start <= anchor_slot < end else start
        return [b"\1" + encode_list([encode_int(slot, 4) + INVENTED_HASH])]

    async def claim_shards(_liar, _stream, request):
        return [encode_list([b"\1"] * (len(request) // 36))]

    cluster.nodes[4].stop()
    with run_liar(cluster, cluster.nodes[5], {208: send_listing, 232: claim_shards}):
        yield
        require(client_requests, "no follower has read the invented list")
        cluster.start_nodes(cluster.nodes[4:5])
        wait_for_expiry(cluster, anchor_slot)
        cluster.sleep_slots(10)
