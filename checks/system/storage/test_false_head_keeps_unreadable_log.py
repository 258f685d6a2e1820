"""One false head keeps a validator with an unreadable log block from ever voting or assuring again.

Of nine validators, one lies about its height, and one has a permanently unreadable `ledger.0`. Two others
are down for 10 s while the latter starts. The ledger then makes blocks, but that validator still waits for
the liar's height plus three. In the control, the mock states height 0.
"""

import os
import signal
import time

from blackbox.wire import encode_int
from support import IS_CONTROL, require, require_within, wait_until
from support.liar import run_event_loop
from support.mocks import MockGuarantors

LEDGER_KIND, GET_HEAD = 226, b"\1"
FALSE_HEIGHT = 0 if IS_CONTROL else 1 << 40


def test_false_head_keeps_unreadable_log(cluster):
    cluster.start(validator_count=9)
    node, lying_node, *absent_nodes = cluster.nodes[:4]
    witness = cluster.nodes[-1]
    require_within(lambda: witness.get_metric("ledger_height") > 3, 30, "there are blocks")

    async def answer_head(stream):
        if await stream.read_messages() == [GET_HEAD]:
            stream.write_messages([encode_int(0, 4) + encode_int(FALSE_HEIGHT, 8)])

    lying_node.stop(signal.SIGTERM)
    liar = MockGuarantors(cluster, [lying_node])
    liar.handlers[LEDGER_KIND] = answer_head
    with run_event_loop() as run_coroutine:
        run_coroutine(liar.__aenter__())
        for each in [node, *absent_nodes]:
            each.stop(signal.SIGTERM)
        path = node.data_directory / "ledger/ledger.0"
        node.command_prefix = ["strace", "-D", "-f", "--seccomp-bpf", "-o", os.devnull]
        node.command_prefix += ["-e", "pread64", "-e", "inject=pread64:error=EIO", "-P", path]
        node.start()
        require_within(lambda: "does not vote" in node.read_log(), 30, "a read has failed")
        time.sleep(10)
        first_height = witness.get_metric("ledger_height")
        cluster.start_nodes(absent_nodes)
        is_ready = wait_until(node.is_ready, 60)
        block_count = witness.get_metric("ledger_height") - first_height
        require(is_ready or block_count >= 10, f"the ledger has made only {block_count} blocks")
        assert is_ready, (
            f"after {block_count:.0f} further blocks, /ready is {node.send_http_request('/ready')}, "
            f"and the validator logs {node.read_log()[-300:]}"
        )
