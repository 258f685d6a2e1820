"""Runs Rust and Python followers as processes, and a liar that invents a report."""

import dataclasses
import json
import sys
import time

from coreguard_7ca1b54f import Cursor

from blackbox.wire import compute_hash, encode_int, encode_list

from . import BINARY
from .liar import run_liar

INVENTED_LIST = encode_list([bytes([7] * 32)]) + encode_list([])
PYTHON_FOLLOWER = """
import asyncio, json, sys
from coreguard import Client, Cursor, Network
async def main():
    async with Client(Network.load("network.json")) as client:
        async for guarantee in client.follow_packages(Cursor.load(sys.argv[1])):
            print(json.dumps({"anchor_slot": guarantee.report.anchor_slot}), flush=True)
asyncio.run(main())
"""


def resume_follower(cluster, language, core, anchor_slot):
    """Starts a follower whose cursor has advanced to `anchor_slot`. Returns it and its log."""
    cursor = Cursor.create(cluster.load_network(), [core], from_slot=anchor_slot)
    path = cluster.directory / f"{language}-{time.monotonic_ns()}"
    path.write_text(f"{dataclasses.replace(cursor, has_advanced=True)}\n")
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


def invent_report(cluster, node, anchor_slot):
    """Returns a context in which `node` lists a false report of `anchor_slot` to clients."""

    async def send_seal(liar, _stream, request):
        start, end = (int.from_bytes(request[i : i + 4], "little") for i in (0, 4))
        [reply] = await liar.forward_request(214, request)
        # Validators ask for all cores, and get the truth.
        if request[8] == 0 or not start <= anchor_slot < end:
            return [reply]
        digests = encode_list([encode_int(anchor_slot, 4) + compute_hash(INVENTED_LIST)])
        return [reply[:12] + b"\1" + digests]

    async def send_lists(_liar, _stream, _request):
        return [INVENTED_LIST]

    async def claim_shards(_liar, _stream, request):
        return [encode_list([b"\1"] * (len(request) // 36))]

    return run_liar(cluster, node, {214: send_seal, 215: send_lists, 232: claim_shards})
