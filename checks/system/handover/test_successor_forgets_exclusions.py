"""A package that was `Expired` gets a quorum of assurers after one validator is replaced.

Two mock guarantors give everyone a guarantee, and one holder its shard. The package expires while
that holder and a successor are down. After the takeover, the mocks repeat the holder's statements
and serve every shard. In the control, the desired state keeps the predecessor.
"""

import asyncio
import signal
from functools import partial

import coreguard
import coreguard_7ca1b54f as old_client

from support import IS_CONTROL, require, wait_until
from support.mocks import MockGuarantors

EPOCH_SLOTS = 120
ANCHOR_SLOT = 2 * EPOCH_SLOTS + 20
REFINEMENT = old_client.Refinement((8).to_bytes(4, "little"), 514, [b"12345678"])


async def distribute_guarantee(cluster, signers, holder, package):
    async with MockGuarantors(cluster, signers) as mocks:
        await asyncio.to_thread(cluster.sleep_until, ANCHOR_SLOT + 1)
        await mocks.distribute_guarantee(
            mocks.sign_guarantee(package, REFINEMENT, shard_holders=[holder])
        )
        await asyncio.sleep(3)


async def is_expired(cluster, key, package_hash):
    network = coreguard.Network.load(cluster.directory / "network.json")
    package = coreguard.build_package(network, key, 0, b"12345678", anchor_slot=ANCHOR_SLOT)
    require(package.hash == package_hash, "the two clients build different packages")
    async with coreguard.Client(network) as client:
        try:
            await client.submit_package(package, timeout_secs=25)
        except coreguard.ExpiredError:
            return True
    return False


async def count_assurers(cluster, signers, holder, package, stopped_nodes):
    async with MockGuarantors(cluster, signers) as mocks:
        endpoint, guarantee = mocks.endpoints[0], mocks.sign_guarantee(package, REFINEMENT)

        async def forward_request(kind, stream):
            request = [await stream.read_message()]
            stream.write_messages(await endpoint.send_request(holder.address, kind, request))

        mocks.handlers |= {kind: partial(forward_request, kind) for kind in (208, 232)}
        for node in stopped_nodes:
            node.start()
        await asyncio.sleep(25)
        reply = await endpoint.send_request(holder.address, 136, [guarantee.report.hash])
        require(reply, "the holder does not have the report")
        replies = await asyncio.gather(
            *[
                endpoint.send_request(node.address, 206, [guarantee.report.hash])
                for node in mocks.real_nodes
            ],
            return_exceptions=True,
        )
        return sum(isinstance(reply, list) for reply in replies)


def test_successor_forgets_exclusions(cluster):
    cluster.start(slot_ms=300, epoch_slots=EPOCH_SLOTS, horizon_epochs=2)
    network = cluster.load_network()
    signers = cluster.get_guarantors(0, ANCHOR_SLOT)[:2]
    holder, predecessor, *_ = [node for node in cluster.nodes if node not in signers]
    stopped_nodes, index = [holder], cluster.nodes.index(predecessor)
    if not IS_CONTROL:
        cluster.replace_validator(index)
        stopped_nodes.append(cluster.nodes[index])
    key = old_client.load_key(cluster.directory / "builder-0.key")
    package = old_client.build_package(network, key, 0, b"12345678", anchor_slot=ANCHOR_SLOT)

    cluster.sleep_until(ANCHOR_SLOT - 10)
    for node in signers:
        node.stop(signal.SIGTERM)
    asyncio.run(distribute_guarantee(cluster, signers, holder, package))
    cluster.start_nodes(signers)
    cluster.sleep_until(ANCHOR_SLOT + 30)
    for node in stopped_nodes:
        node.stop(signal.SIGTERM)
    require(asyncio.run(is_expired(cluster, key, package.hash)), "the package got a receipt")
    print(f"the package expired in slot {cluster.get_slot():.0f}")

    cluster.sleep_until(3 * EPOCH_SLOTS + 2)
    if not IS_CONTROL:
        has_taken_over = wait_until(lambda: cluster.get_status()["replaced_still_needed"], 90)
        require(has_taken_over, "the takeover has not happened")
    for node in signers:
        node.stop(signal.SIGTERM)
    count = asyncio.run(count_assurers(cluster, signers, holder, package, stopped_nodes))
    summary = f"{count} honest validators and 2 mocks assure an expired package; the quorum is 5"
    assert count + len(signers) < 5, summary
