"""One validator that omits a report and also calls it missing cancels an honest holder's vote."""

from blackbox.wire import encode_int
from support import IS_CONTROL, require
from support.liar import run_liar


def test_liar_counts_twice_against_certification(cluster):
    cluster.start(slot_ms=500, rotation_slots=5)

    async def send_empty_seal(liar, stream, request):
        return [encode_int(int(cluster.get_slot()), 4) * 3 + b"\1\0"]

    async def list_missing_shards(liar, stream, request):
        [listing] = await liar.forward_request(208, request + b"\0\0")
        return [b"\0" if IS_CONTROL else listing[1:]]

    handlers = {214: send_empty_seal, 239: list_missing_shards}
    with run_liar(cluster, cluster.nodes[5], handlers) as liar:
        cluster.sleep_slots(10)
        # The mock assures nothing, so all five honest validators hold their shards.
        package_hash = cluster.submit_file(cluster.create_file(1000)).fields["package_hash"]
        cluster.sleep_slots(100)
        require(liar.request_counts[239], "no validator asked the mock for its missing shards")
    cluster.nodes[4].stop()
    result = cluster.run_client("follow", "--core", 0, "--from-slot", 0, timeout_secs=45)
    is_returned = package_hash in result.stdout
    packages = cluster.run_client("list", "--core", 0).fields["packages"]
    assert is_returned, (
        f"with two of six down, follow returns the package of a closed slot: {is_returned}; is_certified is {[each['is_certified'] for each in packages]}"
    )
