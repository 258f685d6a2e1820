"""One nearby validator that lists invented reports before a cursor's boundary stops `follow`."""

from support import BINARY, IS_CONTROL, require, wait_until
from support.liar import LISTING_PAGE_LENGTH, add_delays, build_invented_page, run_liar

FOLLOWER_COUNT = 2
TIMEOUT_SECS = 45


def test_endless_pages_stop_follower(cluster):
    async def answer_listing(liar, stream, request):
        return [build_invented_page(request, 0, LISTING_PAGE_LENGTH - IS_CONTROL)]

    cluster.start(slot_ms=2000, prepare_nodes=add_delays)
    paths = [cluster.directory / f"follow-{index}.log" for index in range(FOLLOWER_COUNT)]
    with run_liar(cluster, cluster.nodes[5], {208: answer_listing}) as liar:
        command = [BINARY, "follow", "--network", "network.json", "--core", 0, "--json"]
        for path in paths:
            cluster.spawn_process([*command, "--from-slot", 1], path)
        require(wait_until(lambda: liar.request_counts[208], 30), "no follower asked the mock")
        cluster.sleep_slots(3)
        package_hash = cluster.submit_file(cluster.create_file(1000)).fields["package_hash"]

        def count_stalled_followers():
            return sum(package_hash not in path.read_text() for path in paths)

        wait_until(lambda: not count_stalled_followers(), TIMEOUT_SECS)
        stalled_count = count_stalled_followers()
    assert not stalled_count, (
        f"{stalled_count} of {FOLLOWER_COUNT} followers lack a package {TIMEOUT_SECS} s after its receipt; the mock sent {liar.request_counts[208]} pages"
    )
