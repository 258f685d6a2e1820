"""The disks of all validators are rolled back to snapshots, while their clocks continue.

In each history, two colluders certify another segments root for one parent, and honest guarantors
of another core get the same child. They must not sign two reports of it.
"""

import asyncio
import shutil
import signal

import coreguard_7ca1b54f as old_client

from support import require
from support.mocks import MockGuarantors

SUBMISSION = """
import asyncio, coreguard, json, sys
async def main():
    network, key = coreguard.Network.load("network.json"), coreguard.load_key("builder-0.key")
    imports = [coreguard.Import(bytes.fromhex(sys.argv[1]), 0, is_by_package=True)]
    package = coreguard.build_package(network, key, 1, b"child", imports=imports, anchor_slot=int(sys.argv[2]))
    async with coreguard.Client(network) as client:
        await client.sync_clock()
        guarantee = (await client.submit_package(package, timeout_secs=15, report_check=False)).guarantee
    signers = [index for index, _ in guarantee.signatures]
    print(json.dumps({"package": package.hash.hex()[:8], "report": guarantee.report.hash.hex()[:8], "signers": signers}))
asyncio.run(main())
"""


async def submit_child(cluster, colluders, slot, export):
    async with MockGuarantors(cluster, colluders) as mocks:
        await asyncio.to_thread(cluster.start_nodes, mocks.real_nodes)
        await asyncio.to_thread(cluster.sleep_until, slot + 0.5)
        key = old_client.load_key(cluster.directory / "builder-0.key")
        parent = old_client.build_package(mocks.network, key, 0, b"parent", anchor_slot=slot)
        await mocks.distribute_guarantee(
            mocks.sign_guarantee(parent, old_client.Refinement(b"", 1, [export]))
        )
        await asyncio.sleep(3)
        return await asyncio.to_thread(cluster.run_python, SUBMISSION, parent.hash.hex(), slot + 2)


def test_snapshot_rollback_signs_twice(cluster):
    cluster.start(validator_count=9)
    slot = cluster.get_next_rotation(10)
    colluders = cluster.get_guarantors(0, slot)[:2]
    honest_nodes = [node for node in cluster.nodes if node not in colluders]
    for node in cluster.nodes:
        node.stop(signal.SIGTERM)
        shutil.copytree(node.data_directory, node.directory / "snapshot")
    first = asyncio.run(submit_child(cluster, colluders, slot, b"first")).fields
    print("before:", first)

    for node in honest_nodes:
        node.stop()
        shutil.rmtree(node.data_directory)
        (node.directory / "snapshot").rename(node.data_directory)
    result = asyncio.run(submit_child(cluster, colluders, slot, b"second"))
    if result.status != 0:
        print(f"the second submission got no guarantee: {result.last_error}")
        return
    second = result.fields
    print("after: ", second)
    require(first["package"] == second["package"], "the packages differ")
    signers = (
        sorted(set(first["signers"]) & set(second["signers"]))
        if first["report"] != second["report"]
        else []
    )
    assert not signers, f"honest validators that signed two reports of one package: {signers}"
