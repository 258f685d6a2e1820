"""A chain that is pipelined as docs/rpc.md says breaks if a parent's request is slower than its child's.

The link to the validator has 20 Mbit/s. In the control, the parent is as small as its children.
"""

import os
import time
from base64 import b64encode
from concurrent.futures import ThreadPoolExecutor

import coreguard

from support import IS_CONTROL, builders, require, run_checked

BLOCK_LENS = [1000 if IS_CONTROL else 5_000_000, 1000, 1000]
INTERVAL_SECS = 0.5


def limit_rpc_link(node):
    run_checked("ip", "link", "set", "lo", "mtu", 1500)
    match = f"match ip protocol 6 0xff match ip dport {node.port} 0xffff"
    for command in [
        "qdisc add dev lo root handle 1: htb default 0",
        "class add dev lo parent 1: classid 1:2 htb rate 10gbit quantum 1500",
        "qdisc add dev lo parent 1:2 tbf rate 20mbit burst 32k latency 50ms",
        f"filter add dev lo parent 1: protocol ip u32 {match} flowid 1:2",
    ]:
        run_checked("tc", *command.split())


def submit_and_wait(node, package):
    """Returns the error's message, or None."""
    extrinsics = [b64encode(extrinsic).decode() for extrinsic in package.split_extrinsics()]
    params = [0, b64encode(package.encoding).decode(), extrinsics]
    reply = node.call_rpc("coreguard_submitAndWait", *params, timeout_secs=100)
    return reply["error"]["message"] if "error" in reply else None


def test_rpc_child_overtakes_large_parent(cluster):
    cluster.start(slot_ms=6000)
    network, node = coreguard.Network.load(cluster.network_path), cluster.nodes[0]
    key, imports, calls = builders.load_builder_key(cluster), [], []
    limit_rpc_link(node)
    with ThreadPoolExecutor(len(BLOCK_LENS)) as executor:
        for block_len in BLOCK_LENS:
            package = coreguard.build_package(
                network, key, 0, os.urandom(block_len), imports=imports
            )
            imports = [coreguard.Import(package.hash, 0, is_by_package=True)]
            calls.append(executor.submit(submit_and_wait, node, package))
            time.sleep(INTERVAL_SECS)
    errors = [call.result() for call in calls]
    require(errors[0] is None, f"the parent failed: {errors[0]}")
    assert not any(errors), errors
