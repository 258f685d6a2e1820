"""A package with a payload of 150 KB is imported by hash in every fourth slot of its retention. The
guide's formula has 4/3 of its encoding for that. In the control only the first child imports it.
"""

import asyncio
import os

from coreguard import Client, Import, Network, Program, build_package, load_key

from support import IS_CONTROL, get_program_path

RETENTION_SLOTS = 128


async def submit_packages(cluster):
    """Returns the length of the parent's encoding."""
    network = Network.load(cluster.network_path)
    key = load_key(cluster.directory / "builder-0.key")
    blob = get_program_path("publish").read_bytes()
    first_slot = int(cluster.get_slot())
    program = Program(blob, export_count=1, payload=os.urandom(150_000))
    parent = build_package(network, key, 0, b"state", program=program)
    imports = [Import(parent.hash, 0, is_by_package=True)]
    async with Client(network) as client:
        await client.submit_package(parent, report_check=False)
        for slot in range(first_slot + 4, first_slot + RETENTION_SLOTS, 4):
            await asyncio.to_thread(cluster.sleep_until, slot + 0.1)
            await client.submit_package(build_package(network, key, 0, b"block", imports=imports))
            imports = [] if IS_CONTROL else imports
    return len(parent.encoding)


def test_parent_stored_once_per_child(cluster):
    cluster.start(slot_ms=500, retention_slots=RETENTION_SLOTS)
    cluster.sleep_slots(4)
    expected_bytes = asyncio.run(submit_packages(cluster)) * 4 // 3
    cluster.sleep_slots(3)
    paths = list(cluster.nodes[0].data_directory.glob("state/parent-packages-*"))
    actual_bytes = sum(path.stat().st_size for path in paths)
    assert actual_bytes <= 2.5 * expected_bytes, (
        f"one parent takes {actual_bytes} bytes in {len(paths)} files, expected {expected_bytes}"
    )
