"""Two successors store a certified package, and are down with their predecessors at the takeovers.
When they return, one liar denies every shard, and both must still confirm theirs.
With `has_second_liar` there is a second one. In the control nobody lies.
"""

import time
from contextlib import ExitStack

import pytest

from blackbox.wire import encode_list
from support import IS_CONTROL, wait_until
from support.liar import run_liar
from support.takeovers import list_certified, run_silent_takeovers

POSITION_BYTES = 36


@pytest.mark.parametrize("has_second_liar", [False, True])
def test_liars_make_successors_deny_package(cluster, has_second_liar):
    package_hash, _ = run_silent_takeovers(cluster, 2)

    async def deny_shards(liar, stream, request):
        return [encode_list([b"\0"] * (len(request) // POSITION_BYTES))]

    liar_count = 0 if IS_CONTROL else 1 + has_second_liar
    liars = cluster.nodes[6 - liar_count :]
    with ExitStack() as stack:
        for node in liars:
            liar = stack.enter_context(run_liar(cluster, node, {232: deny_shards}))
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
    assert results not in ([], [False]) and (not (liar_count < 2 and receipt.status != 0)), (
        f"is_certified {results}; receipt: {receipt.status} {receipt.last_error}; fetch: {fetch.status} {fetch.last_error}"
    )
