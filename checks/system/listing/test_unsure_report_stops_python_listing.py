"""One undecided report and one dead validator stop Python's listings and cursors of every core."""

import asyncio
from contextlib import suppress

import coreguard
import coreguard_7ca1b54f as old_client

from support import IS_CONTROL, require


async def read_core(cluster, core):
    """Returns the listing or its error, and the follower's package count and boundary."""
    network = coreguard.Network.load(cluster.network_path)
    async with coreguard.Client(network) as client:
        try:
            listing = await client.list_packages(core)
        except coreguard.UnavailableError as error:
            listing = error
        follower = client.follow_packages(coreguard.Cursor.create(network, [core]))
        package_count = 0
        with suppress(TimeoutError):
            async with asyncio.timeout(40):
                async for _ in follower:
                    package_count += 1
        return (
            listing,
            package_count,
            old_client.Cursor.parse(str(follower.cursor)).boundary.anchor_slot,
        )


def test_unsure_report_stops_python_listing(cluster):
    cluster.start(slot_ms=500)
    cluster.submit_file(cluster.create_file(1000), core=1).require_success()
    slot = cluster.get_next_rotation()
    signers = cluster.get_guarantors(0, slot)[:2]
    others = [node for node in cluster.nodes if node not in signers]
    cluster.sleep_until(slot + 0.1)
    for node in others:
        node.stop()
    if not IS_CONTROL:
        result = cluster.submit_file(cluster.create_file(1000), "--timeout-secs", 3)
        require("guaranteed" in result.stderr, f"no guarantee: {result.stderr[-500:]}")
    cluster.sleep_until(slot + 26)
    cluster.start_nodes(others[1:])
    cluster.sleep_slots(20)
    cluster.submit_file(cluster.create_file(1000), core=1).require_success()

    listed = cluster.run_client("list", "--core", 1).fields["packages"]
    require(len(listed) == 2, f"`list` printed {len(listed)} packages, expected 2")
    listing, package_count, boundary_slot = asyncio.run(read_core(cluster, 1))
    has_failed = isinstance(listing, Exception)
    assert not has_failed and package_count == 2 and boundary_slot > slot, (
        f"list_packages gave {listing if has_failed else len(listing)}; the follower returned {package_count} of 2 packages, and its cursor is at slot {boundary_slot} in slot {int(cluster.get_slot())}"
    )
