"""Five of six validators have no space for the ledger's state, so they store only votes, and blocks continue.

The sixth then fails, which the ledger tolerates. The operator enlarges the other disks, and restarts those
validators, which are a quorum. They never vote again, because nobody has the state of their logged position.
ENOSPC on the state log stands for a state that has outgrown its reserve. In the control, no write fails.
"""

import os
import signal
import time

from support import IS_CONTROL, require_within, wait_until

# Only one leader of six proposes, so a block can take minutes.
FULL_DISK_SECS = 200
TIMEOUT_SECS = 60


def refuse_state_writes(cluster, node):
    command = [
        "strace",
        "-f",
        "-o",
        os.devnull,
        "-e",
        "pwrite64",
        "-e",
        "inject=pwrite64:error=ENOSPC",
    ]
    command += [f"--trace-path={node.data_directory}/ledger/ledger.{index}" for index in (0, 1)]
    cluster.spawn_process([*command, "-p", node.process.pid], os.devnull)


def test_one_lost_disk_loses_ledger_state(cluster):
    cluster.start()
    *nodes, lost_node = cluster.nodes
    require_within(lambda: lost_node.get_metric("ledger_height") > 3, 30, "there are blocks")
    for node in [] if IS_CONTROL else nodes:
        refuse_state_writes(cluster, node)
    time.sleep(3)
    first_height = lost_node.get_metric("ledger_height")
    wait_until(lambda: lost_node.get_metric("ledger_height") >= first_height + 2, FULL_DISK_SECS)
    print([node.read_log().count("proposes no block") for node in nodes], first_height, flush=True)

    final_height = lost_node.get_metric("ledger_height")
    lost_node.stop()
    for node in nodes:
        node.stop(signal.SIGTERM)
    log_len = len(nodes[0].read_log())
    for node in nodes:
        node.start()

    def has_new_block():
        return (nodes[0].get_metric("ledger_height") or 0) > final_height + 2

    def describe_halt():
        cluster.authority.kill()
        arguments = ["network", "recover", *cluster.get_plan_arguments()]
        heights = [node.get_metric("ledger_height") for node in nodes]
        submission = cluster.submit_file(cluster.create_file(1000), "--timeout-secs", 10)
        return (
            f"block {final_height} was final, and a quorum has free space, but the heads are {heights}; "
            f"/ready is {nodes[0].send_http_request('/ready')}; submit gives {submission.last_error!r}; "
            f"recover gives {cluster.run_client(*arguments, timeout_secs=30).last_error!r}; "
            f"validator 0 logs {nodes[0].read_log()[log_len:][-500:]}"
        )

    assert wait_until(has_new_block, TIMEOUT_SECS), describe_halt()
