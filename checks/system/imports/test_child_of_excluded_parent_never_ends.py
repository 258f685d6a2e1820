"""A parent is guaranteed during an outage, and ends as `Expired`. A child that imports it by hash
is then certified, so it must get a receipt. In the control, the child imports by segments root.
"""

import asyncio
import os
import signal

from coreguard import Client, CoreguardError, Import, Network, build_package, load_key

from support import IS_CONTROL, require


async def submit_package(network, package, timeout_secs, **options):
    async with Client(network) as client:
        try:
            await client.submit_package(package, timeout_secs=timeout_secs, **options)
        except CoreguardError as error:
            return f"{type(error).__name__}: {error}"
    return "receipt"


def test_child_of_excluded_parent_never_ends(cluster):
    cluster.start(validator_count=9, rotation_slots=4)
    network, key = Network.load(cluster.network_path), load_key(cluster.directory / "builder-0.key")
    slot = cluster.get_next_rotation()
    group, guarantees = cluster.get_guarantors(0, slot), []
    others = [node for node in cluster.nodes if node not in group]
    cluster.sleep_until(slot)
    for node in others:
        node.process.send_signal(signal.SIGSTOP)
    parent = build_package(network, key, 0, os.urandom(9000), anchor_slot=slot)
    asyncio.run(submit_package(network, parent, 8, on_guarantee=guarantees.append))
    cluster.sleep_until(slot + 14)
    for node in others:
        node.process.send_signal(signal.SIGCONT)
    cluster.wait_until_ready(cluster.nodes)
    require(guarantees, "the parent was not guaranteed")

    # The builder does not know the parent's outcome yet.
    slot = cluster.get_next_rotation(0)
    cluster.sleep_until(slot + 0.1)
    core = next(core for core in range(3) if group[0] in cluster.get_guarantors(core, slot))
    source = guarantees[0].report.segments_root if IS_CONTROL else parent.hash
    child = build_package(network, key, core, b"child", imports=[Import(source, 0, not IS_CONTROL)])
    options = "--import" if IS_CONTROL else "--import-package", f"0x{source.hex()}:0"
    outcome = asyncio.run(submit_package(network, child, 10))
    result = cluster.submit_file(
        cluster.create_file(100), *options, "--timeout-secs", 10, core=core
    )
    print("the CLI's outcome of another child:", result.last_error if result.status else "receipt")
    parent_outcome = asyncio.run(submit_package(network, parent, 60))
    require(parent_outcome.startswith("ExpiredError"), f"the parent's outcome is {parent_outcome}")
    if outcome != "receipt":
        # An outcome is due about 30 slots after the signing window.
        cluster.sleep_until(slot + 50)
        outcome = asyncio.run(submit_package(network, child, 20))
    listing = cluster.run_client("list", "--core", core, "--from-slot", slot).fields["packages"]
    child_hash = f"0x{child.hash.hex()}"
    is_certified = any(
        each["is_certified"] for each in listing if each["package_hash"] == child_hash
    )
    summary = f"the child is certified: {is_certified}; Python's outcome: {outcome[:200]}"
    assert not (is_certified and outcome != "receipt"), summary
