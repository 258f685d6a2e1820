"""All validators restart on their intact disks while `submit` uploads a package.

That submission must end at most five slots after a new one. In the control, they are only paused.
"""

import signal
from concurrent.futures import ThreadPoolExecutor

from support import IS_CONTROL, require, wait_until


def test_restart_stalls_package(cluster):
    cluster.start()

    def get_end_slot(path, *arguments):
        result = cluster.submit_file(path, *arguments)
        return result.fields and cluster.get_slot(), result

    def is_journalled():
        return any(path.stat().st_size > 32 for path in cluster.directory.glob("*.journal"))

    path = cluster.create_file(12_000_000)
    cluster.sleep_until(cluster.get_next_rotation() + 0.1)
    with ThreadPoolExecutor() as pool:
        future = pool.submit(get_end_slot, path, "--link-mbit", 10)
        require(wait_until(is_journalled, 10, 0.005), "the package was not journalled")
        for node in cluster.nodes:
            node.process.send_signal(signal.SIGSTOP)
        cluster.sleep_slots(0.5)
        require(not future.done(), "the submission ended before the fault")
        for node in cluster.nodes:
            node.process.send_signal(signal.SIGCONT) if IS_CONTROL else node.stop()
        if not IS_CONTROL:
            cluster.start_nodes(cluster.nodes)
        ready_slot = cluster.get_slot()
        new_slot, _ = get_end_slot(cluster.create_file(12_000_000), "--link-mbit", 10)
        old_slot, result = future.result()
    print(*list(dict.fromkeys(result.stderr.splitlines()))[:14], sep="\n")
    assert old_slot <= new_slot + 5, (
        f"once all validators were ready, the package in flight took {old_slot - ready_slot:.1f} slots, and a new one {new_slot - ready_slot:.1f}"
    )
