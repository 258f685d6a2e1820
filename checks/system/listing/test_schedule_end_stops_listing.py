"""The authority stops, the schedule ends, and one of six validators goes down.

`list` and `follow` must still return a package whose slot was closed under a known record. A
listing must also say that it may be incomplete: see `journal/ledger-clients.md`. In the control,
the authority keeps running.
"""

from support import IS_CONTROL, require, wait_until

PYTHON_LISTING = """
import asyncio, coreguard, sys
async def main():
    async with coreguard.Client(coreguard.Network.load("network.json")) as client:
        try:
            packages = await client.list_packages(0, end_slot=int(sys.argv[1]))
        except coreguard.IncompleteListingError as error:
            print(error, file=sys.stderr)
            packages = error.packages
        print([each.guarantee.report.package_hash.hex() for each in packages])
asyncio.run(main())
"""


def test_schedule_end_stops_listing(cluster):
    cluster.start(slot_ms=500, epoch_slots=10, rotation_slots=5, horizon_epochs=3)
    package = cluster.submit_file(cluster.create_file(10_000)).fields
    package_hash, end_slot = package["package_hash"], package["anchor_slot"] + 1
    cluster.sleep_slots(30)
    if not IS_CONTROL:
        cluster.authority.kill()
        require(
            wait_until(lambda: cluster.get_status()["has_schedule_ended"], 60, 1),
            "the schedule continues",
        )
    cluster.nodes[0].stop()
    cluster.sleep_slots(10)

    failures = []
    for name, result in [
        (
            "fetch",
            cluster.run_client(
                "fetch", "file", "--package", package_hash, "--output", "output", timeout_secs=30
            ),
        ),
        ("list", cluster.run_client("list", "--core", 0, "--end-slot", end_slot, timeout_secs=30)),
        ("follow", cluster.run_client("follow", "--core", 0, timeout_secs=20)),
        ("Python list_packages", cluster.run_python(PYTHON_LISTING, end_slot, timeout_secs=30)),
    ]:
        is_returned = package_hash[2:] in result.stdout
        print(f"{name}: exit {result.status}, {is_returned=} {result.last_error}")
        failures += [name] * (not is_returned)
        assert ("may be incomplete" in result.stderr) == ("list" in name and not IS_CONTROL), name
    assert not failures, (
        f"with five of six validators up, these do not return the certified package: {failures}"
    )
