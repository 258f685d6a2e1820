"""A validator on one CPU temporarily cannot create threads. Meanwhile a peer whose public_address
is a DNS name is stopped.

In the control that peer's public_address is an IP address. The thread limit is the same.
"""

import os
import signal
import time

from support import IS_CONTROL, run_checked, wait_until

# RLIMIT_NPROC does not apply to root.
USER_ID = 54242


def test_dns_lookup_panics_at_thread_limit(cluster):
    cluster.create_network(rotation_slots=5)
    node, peer = cluster.nodes[:2]
    user_prefix = ["setpriv", "--reuid", USER_ID]
    cluster.directory.chmod(0o755)
    run_checked("chown", "-R", USER_ID, node.directory)
    node.command_prefix = ["taskset", "-c", max(os.sched_getaffinity(0)), *user_prefix]
    address = f"{'127.0.0.1' if IS_CONTROL else 'localhost'}:{peer.port}"
    peer.write_config(f'public_address = "{address}"', listen_address="")
    cluster.start_network()
    cluster.publish_file("block").require_success()
    # A thread of a lookup during start-up exits after 10 idle seconds.
    time.sleep(17)

    run_checked(*user_prefix, "prlimit", "--pid", node.process.pid, "--nproc=1:")
    peer.stop(signal.SIGTERM)
    if not wait_until(node.has_exited, 30):
        print("the validator still runs 30 s after its peer stopped")
        return
    last_line = node.read_log().splitlines()[-1]
    raise AssertionError(f"the validator exited with {node.process.returncode}: {last_line}")
