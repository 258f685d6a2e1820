"""Two of six validators are down, and a reader's clock is 20 minutes ahead. Retention is 15
minutes.

Each reader must return the retained package. A listing may fail, but must not succeed without it.
In the control, the readers' clocks are equally wrong, and all validators are up.
"""

from support import BASE_PORT, IS_CONTROL, require, send_http_request

CLOCK_ERROR_SECS = 1200
PYTHON_LISTING = """
import asyncio, coreguard
async def main():
    async with coreguard.Client(coreguard.Network.load("network.json")) as client:
        print([each.guarantee.report.package_hash.hex() for each in await client.list_packages(0)])
asyncio.run(main())
"""


def test_client_clock_without_quorum(cluster):
    cluster.start(retention_slots=900)
    writer_port, reader_port = BASE_PORT + 20, BASE_PORT + 21
    path = cluster.create_file(100_000)
    package_hash = cluster.submit_file(path).fields["package_hash"]
    cluster.start_gateway(writer_port, "--key", "builder-0.key", "--core", 1)
    status, commitment = send_http_request(writer_port, "/put", b"batch" * 1000, 30)
    require(status == 200, f"the put returned {status}")
    cluster.sleep_slots(3)
    for node in [] if IS_CONTROL else cluster.nodes[:2]:
        node.stop()
    cluster.sleep_slots(3)
    cluster.run_client(
        "fetch", "file", "--package", package_hash, "--output", "correct-clock"
    ).require_success()

    failures, options = [], {"clock_offset_secs": CLOCK_ERROR_SECS, "timeout_secs": 40}
    for name, result in [
        ("list", cluster.run_client("list", "--core", 0, **options)),
        ("Python list_packages", cluster.run_python(PYTHON_LISTING, **options)),
    ]:
        print(f"{name}: exit {result.status}, {result.stdout.strip()[:100]} {result.last_error}")
        failures += [name] * (result.status == 0 and package_hash[2:] not in result.stdout)
    for selector, value in ("--package", package_hash), ("--receipt", f"{path}.receipt"):
        result = cluster.run_client(
            "fetch", "file", selector, value, "--output", f"output{selector}", **options
        )
        print(f"fetch {selector}: exit {result.status} {result.last_error}")
        failures += [f"fetch {selector}"] * (result.status != 0)
    cluster.start_gateway(reader_port, "--timeout-secs", 20, clock_offset_secs=CLOCK_ERROR_SECS)
    status, body = send_http_request(reader_port, f"/get/0x{commitment.hex()}", timeout_secs=30)
    print(f"gateway get: {status} {body[:200] if status != 200 else ''}")
    failures += [f"gateway get ({status})"] * (status != 200)
    assert not failures, f"readers that omit or refuse a retained, certified package: {failures}"
