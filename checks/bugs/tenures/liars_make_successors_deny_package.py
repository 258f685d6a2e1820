"""Two successors store a certified package, and are down with their predecessors at the takeovers. When
they return, one liar states that it has excluded the report, and both then deny their shards. With
--two-liars there is a second one. With --control nobody lies."""

import sys
import time
from contextlib import ExitStack
from pathlib import Path

sys.path.insert(0, str(Path(__file__).parents[1]))
sys.path.insert(0, str(Path(__file__).parents[1] / "byzantine"))
from coreguard.codec import encode_int
from harness import IS_CONTROL, run_script, wait_until
from liar import run_liar
from takeovers import list_certified, run_silent_takeovers


def run_scenario(cluster):
    package_hash, _ = run_silent_takeovers(cluster, 2)

    async def send_empty_seal(liar, stream, request):
        return [encode_int(int(cluster.get_slot()), 4) * 3 + b"\1\0"]

    liar_count = 0 if IS_CONTROL else 1 + ("--two-liars" in sys.argv)
    liars = cluster.nodes[6 - liar_count :]
    with ExitStack() as stack:
        for node in liars:
            liar = stack.enter_context(run_liar(cluster, node, {214: send_empty_seal}))
            liar.source_address = cluster.nodes[2].address
        cluster.start_nodes(cluster.nodes[:2])
        time.sleep(30)
        results = list_certified(cluster, package_hash)
        arguments = ["--package", package_hash, "--output"]
        receipt = cluster.run_client("receipt", *arguments, "collected.receipt", timeout_secs=15)
        fetch = cluster.run_client("fetch", "bundle", *arguments, "fetched", timeout_secs=15)
    cluster.start_nodes(liars)
    wait_until(lambda: list_certified(cluster, package_hash) == [True], 20, 1)
    print(f"is_certified after the lies have ended: {list_certified(cluster, package_hash)}")
    # The mocks assure nothing, so two of them leave no quorum for a receipt.
    return results in ([], [False]) or (liar_count < 2 and receipt.status != 0), (
        f"is_certified {results}; receipt: {receipt.status} {receipt.last_error}; "
        f"fetch: {fetch.status} {fetch.last_error}"
    )


run_script(run_scenario)
