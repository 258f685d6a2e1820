"""One validator that lists invented reports of an expiring slot keeps a Python listing from ending."""

import asyncio

import coreguard

from support import IS_CONTROL, require
from support.liar import build_invented_page, run_liar

CLIENT_COUNT = 8
TIMEOUT_SECS = 60


def test_endless_pages_stop_python_listing(cluster):
    cluster.start(slot_ms=500, rotation_slots=5, retention_slots=600, age_secs=600)
    package_hash = cluster.submit_file(cluster.create_file(1000)).fields["package_hash"]

    async def answer_listing(liar, stream, request):
        first_slot = int.from_bytes(request[:4], "little")
        end_slot = min(int.from_bytes(request[4:8], "little"), int(cluster.get_slot()))
        return [build_invented_page(request, end_slot - 1 if IS_CONTROL else first_slot)]

    async def deny_reports(liar, stream, request):
        return [b"\1"] * (len(request) // 33)

    async def list_hashes():
        async with coreguard.Client(coreguard.Network.load(cluster.network_path)) as client:
            packages = await asyncio.wait_for(client.list_packages(0), TIMEOUT_SECS)
        return [f"0x{each.guarantee.report.package_hash.hex()}" for each in packages]

    with run_liar(cluster, cluster.nodes[5], {205: deny_reports, 208: answer_listing}) as liar:
        # A client asks four of the six validators.
        for index in range(CLIENT_COUNT):
            try:
                hashes = asyncio.run(list_hashes())
            except (TimeoutError, coreguard.CoreguardError) as error:
                page_count = liar.request_counts[208]
                raise AssertionError(
                    f"listing {index} ends in {error!r} after {page_count} invented pages"
                ) from error
            if hashes != [package_hash]:
                raise AssertionError(f"listing {index} is {hashes}, expected {package_hash}")
        require(liar.request_counts[208], "no client asked the mock")
    print(f"{CLIENT_COUNT} listings are complete")
