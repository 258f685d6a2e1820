"""Packages import by hash from parents in the last retained slot of those, with no fault at all.
They are certified and retained, but get no verdict from `audit` and no receipt from a repeated
submission. In the control they are submitted four slots earlier.
"""

import asyncio

from coreguard import Client, CoreguardError, Import, Network, build_package, load_key

from support import IS_CONTROL, require

# The fraction of the slot that has passed at each child's submission.
SLOT_FRACTIONS = [0.5, 0.6, 0.7, 0.8, 0.85, 0.9]


async def submit_package(client, package):
    """Returns the error, or None after a receipt."""
    try:
        await client.submit_package(package, timeout_secs=3)
    except CoreguardError as error:
        return repr(error)


async def run_builder(cluster, parents):
    network = Network.load(cluster.network_path)
    key = load_key(cluster.directory / "builder-0.key")
    children, tasks, failed_count, certified_count = [], [], 0, 0
    async with Client(network) as client:
        for parent, fraction in zip(parents, SLOT_FRACTIONS, strict=True):
            slot = parent["retention_end_slot"] - (5 if IS_CONTROL else 1)
            imports = [Import(bytes.fromhex(parent["package_hash"][2:]), 0, is_by_package=True)]
            children.append(build_package(network, key, 0, b"b", imports=imports, anchor_slot=slot))
            await asyncio.to_thread(cluster.sleep_until, slot + fraction)
            tasks.append(asyncio.create_task(submit_package(client, children[-1])))
        first_errors = await asyncio.gather(*tasks)
    await asyncio.to_thread(cluster.sleep_slots, 8)
    for child, fraction, first_error in zip(children, SLOT_FRACTIONS, first_errors, strict=True):
        arguments = "--package", f"0x{child.hash.hex()}"
        if cluster.run_client("receipt", *arguments, timeout_secs=3).status != 0:
            print(f"at {fraction}: not certified: {first_error}")
            continue
        audit = cluster.run_client("audit", *arguments)
        async with Client(network) as client:
            error = await submit_package(client, child)
        print(f"at {fraction}: first {first_error}; audit {audit.last_error!r}; repeated {error}")
        certified_count += 1
        failed_count += bool(audit.status != 0 or error)
    require(certified_count, "no child was certified")
    assert not failed_count, (
        f"{failed_count} of {certified_count} certified children are not verified"
    )


def test_last_slot_import_never_verified(cluster):
    cluster.start(retention_slots=45)
    parents = []
    for _ in SLOT_FRACTIONS:
        parents.append(cluster.submit_file(cluster.create_file(10_000)).fields)
        cluster.sleep_slots(1)
    asyncio.run(run_builder(cluster, parents))
