"""A package is certified and its slot closes. Two of six validators then go down.

`fetch` rebuilds the package, so a new follower must return it too. In the control, one goes down.
"""

from support import IS_CONTROL

PYTHON_FOLLOWER = """
import asyncio, coreguard
async def main():
    network = coreguard.Network.load("network.json")
    async with coreguard.Client(network) as client:
        guarantee = await anext(client.follow_packages(coreguard.Cursor.create(network, cores=[0])))
        print(guarantee.report.package_hash.hex())
asyncio.run(main())
"""


def test_follow_stops_with_third_down(cluster):
    cluster.start(slot_ms=500)
    package_hash = cluster.submit_file(cluster.create_file(10_000)).fields["package_hash"]
    cluster.sleep_slots(36)
    for node in cluster.nodes[: 1 if IS_CONTROL else 2]:
        node.stop()
    cluster.run_client(
        "fetch", "file", "--package", package_hash, "--output", "output"
    ).require_success()
    packages = cluster.run_client("list", "--core", 0).fields["packages"]
    print("fetch succeeds; list says is_certified =", [each["is_certified"] for each in packages])
    failures = []
    for name, result in [
        ("follow", cluster.run_client("follow", "--core", 0, timeout_secs=25)),
        ("Python follow_packages", cluster.run_python(PYTHON_FOLLOWER, timeout_secs=25)),
    ]:
        print(f"{name}: {len(result.stdout.splitlines())} packages {result.last_error}")
        failures += [name] * (package_hash[2:] not in result.stdout)
    assert not failures, f"followers that return nothing in 50 slots: {failures}"
