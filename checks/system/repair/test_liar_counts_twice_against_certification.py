"""One validator that omits a report and denies its shard cancels an honest holder's vote."""

from blackbox.wire import encode_int
from support import IS_CONTROL, require
from support.liar import run_liar


def test_liar_counts_twice_against_certification(cluster):
    cluster.start(slot_ms=500, rotation_slots=5)

    async def send_empty_listing(liar, stream, request):
        return [b"\1\0"]

    async def deny_shards(liar, stream, request):
        # A position has 36 bytes, and a count below 128 has one.
        position_count = len(request) // 36
        return [encode_int(position_count, 1) + bytes(position_count)]

    handlers = {} if IS_CONTROL else {208: send_empty_listing, 232: deny_shards}
    with run_liar(cluster, cluster.nodes[5], handlers) as liar:
        cluster.sleep_slots(10)
        # The mock assures nothing, so all five honest validators hold their shards.
        package_hash = cluster.submit_file(cluster.create_file(1000)).fields["package_hash"]
        liar.request_counts.clear()
        cluster.sleep_slots(100)
        require(liar.request_counts[208], "no validator has asked the mock for its listing")
    cluster.nodes[4].stop()
    result = cluster.run_client("follow", "--core", 0, "--from-slot", 0, timeout_secs=45)
    is_returned = package_hash in result.stdout
    packages = cluster.run_client("list", "--core", 0).fields["packages"]
    assert is_returned, (
        f"with two of six down, follow returns the package of a closed slot: {is_returned}; is_certified is {[each['is_certified'] for each in packages]}"
    )
