"""Four of 12 validators that send endless survey pages fail a read by segments root."""

from contextlib import ExitStack

from blackbox.wire import encode_list
from support import IS_CONTROL, require
from support.liar import add_delays, run_liar

SURVEY_PAGE_LENGTH = 256
READ_COUNT = 8


def test_endless_survey_stops_read(cluster):
    cluster.start(validator_count=12, prepare_nodes=lambda nodes: add_delays(nodes[:9]))
    path = cluster.create_file(1000)
    root = cluster.submit_file(path).fields["segments_root"]

    async def answer_survey(liar, stream, request):
        prefix, start = request[-36:-32], int.from_bytes(request[-32:]) + 1
        numbers = range(start, start + SURVEY_PAGE_LENGTH - IS_CONTROL)
        return [encode_list(prefix + number.to_bytes(32) for number in numbers)]

    with ExitStack() as stack:
        for node in cluster.nodes[8:]:
            liar = stack.enter_context(run_liar(cluster, node, {225: answer_survey}))
        arguments = ["--segments-root", root, "--output", "output"]
        # The survey ends if a mock once answers later than two thirds of the validators.
        for _ in range(READ_COUNT):
            result = cluster.run_client("fetch", "file", *arguments, timeout_secs=160)
            if result.status != 0:
                break
        require(liar.request_counts[225], "the client surveyed no mock")
    is_read = (
        result.status == 0 and (cluster.directory / "output").read_bytes() == path.read_bytes()
    )
    assert is_read, (
        f"fetch exits with {result.status} after {liar.request_counts[225]} pages: {result.last_error}"
    )
