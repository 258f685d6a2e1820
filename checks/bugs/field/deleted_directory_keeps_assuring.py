"""The data directories of four running validators are deleted. A package is submitted 20 s later,
and then all validators restart. If that package got a receipt, it must be readable.

With --control nothing is deleted.
"""

import shutil
import signal
import time

from harness import IS_CONTROL, Cluster, run_test


def test_deleted_directory():
    with Cluster() as cluster:
        cluster.start()
        cluster.submit_file("first").parse_json()
        # By then, each state file that is written periodically is open.
        cluster.sleep_until_slot(45)
        if not IS_CONTROL:
            for node in cluster.nodes[:4]:
                shutil.rmtree(node.data_directory)
        time.sleep(20)
        print("/ready:", [node.get_http("/ready")[0] for node in cluster.nodes])
        print(
            cluster.get_status("failing_disk_validators", "incomplete_validators", "fewest_holders")
        )
        if cluster.submit_file("block", timeout_secs=15).exit_code != 0:
            return False, "no receipt was given"
        for node in cluster.nodes:
            node.stop(signal.SIGTERM)
        cluster.start_nodes(cluster.nodes, lambda node: node.get_http("/health")[0] == 200)
        is_exact, result = cluster.fetch_file("block", timeout_secs=160)
        outcome = "it is readable" if is_exact else result.get_last_line()
        return not is_exact, f"the package got a receipt; after the restart: {outcome}"


run_test(test_deleted_directory)
