"""A rollback to 0.3.0 by the changelog loses no package, also after a transposed file.

0.3.0 refuses a directory with a transposed shard, and regains no shard from upgraded peers on an empty
disk. The changelog therefore says to start this release on that directory again. The control publishes
no transposed file, so 0.3.0 opens the directories.
"""

import signal

from support import BINARY, IS_CONTROL, get_release_binary, require, require_within
from support.load import certify_file, certify_files, find_read_error
from support.operator_steps import stop_authority
from support.releases import upgrade_node

PROGRAMS = 'programs = ["compute", "publish", "publish-transposed", "pvm"]\n'


def extend_schedule(cluster, horizon_epochs):
    stop_authority(cluster)
    arguments = [*cluster.get_authority_arguments()[:-1], horizon_epochs, "--once"]
    cluster.run_command(*arguments).require_success()


def test_refused_rollback_keeps_data(cluster):
    release = cluster.binary = get_release_binary("7ca1b54f")
    cluster.start(slot_ms=500, epoch_slots=10, rotation_slots=5, horizon_epochs=2)
    files = certify_files(cluster, 2)
    extend_schedule(cluster, 4)
    cluster.binary = BINARY
    for node in cluster.nodes:
        upgrade_node(node)
        cluster.wait_until_ready([node])
    cluster.write_desired_state(PROGRAMS)
    cluster.start_authority()

    def publish_transposed_file():
        files.append(certify_file(cluster, 1_100_000))
        return files[-1].fields["programs"] == ["publish-transposed"]

    if not IS_CONTROL:
        require_within(publish_transposed_file, 90, "a file is transposed", 3)
    cluster.sleep_slots(30)
    extend_schedule(cluster, 100)

    refused_count = 0
    for node in cluster.nodes:
        node.stop(signal.SIGTERM)
        node.start(release)
        require_within(lambda: node.has_exited() or node.is_ready(), 60, "0.3.0 has started")
        if node.has_exited():
            refused_count += 1
            node.start(BINARY)
            cluster.wait_until_ready([node])
    require(refused_count == (0 if IS_CONTROL else len(cluster.nodes)), f"{refused_count} refusals")

    errors = [find_read_error(cluster, file, timeout_secs=10) for file in files]
    assert not any(errors), errors
