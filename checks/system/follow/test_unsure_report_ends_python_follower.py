"""One validator is down, and a report of core 0 is undecided. A Python follower of core 1 resumes
six slots before its next package expires, and must return it and continue. In the control there
is no such report.
"""

import asyncio

import coreguard

from support import IS_CONTROL, require

RETENTION_SLOTS = 75
WINDOW_SLOTS = 12


async def resume_follower(cluster, expiry_slot):
    """Returns the anchor slots after the first package, and the follower's error."""
    network = coreguard.Network.load(cluster.network_path)
    async with coreguard.Client(network) as client, asyncio.timeout(120):
        follower = client.follow_packages(coreguard.Cursor.create(network, [1]))
        await anext(follower)
        require(cluster.get_slot() < expiry_slot - 8, "the first follower took too long")
        await asyncio.to_thread(cluster.sleep_until, expiry_slot - 5.5)
        follower = client.follow_packages(follower.cursor)
        anchor_slots = []
        try:
            async with asyncio.timeout(18):
                async for guarantee in follower:
                    anchor_slots.append(guarantee.report.anchor_slot)
        except coreguard.ExpiredCursorError as error:
            return anchor_slots, error
        except TimeoutError:
            return anchor_slots, None


def test_unsure_report_ends_python_follower(cluster):
    cluster.start(retention_slots=RETENTION_SLOTS)
    slot = cluster.get_next_rotation(5)
    for anchor_slot in range(slot - 2, slot):
        cluster.sleep_until(anchor_slot + 0.05)
        fields = cluster.submit_file(cluster.create_file(100), core=1).fields
        require(fields["anchor_slot"] == anchor_slot, "a submission was late")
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
    result = asyncio.run(resume_follower(cluster, slot - 2 + WINDOW_SLOTS + RETENTION_SLOTS))
    assert result == ([slot - 1], None), f"the resumed follower gave {result!r}"
