"""A rollback to 0.3.0 on empty disks, which the changelog forbids, loses every retained package.

After a transposed file, 0.3.0 starts on one empty disk at a time. Such a validator is ready at once, but
regains no shard from upgraded peers. The control publishes no transposed file, so 0.3.0 opens the
directories and no disk is emptied.
"""

import shutil
import signal

from support import (
    BINARY,
    IS_CONTROL,
    get_release_binary,
    operator_steps,
    require_within,
    wait_until,
)
from support.load import certify_file, certify_files, find_read_error
from support.releases import upgrade_node

PROGRAMS = 'programs = ["compute", "publish", "publish-transposed", "pvm"]\n'
# A refill of these few shards takes about 2 s in either release.
REFILL_TIMEOUT_SECS = 25


def extend_schedule(cluster, horizon_epochs):
    operator_steps.stop_authority(cluster)
    arguments = [*cluster.get_authority_arguments()[:-1], horizon_epochs, "--once"]
    cluster.run_command(*arguments).require_success()


def test_rollback_on_empty_disks_loses_data(cluster):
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
        return certify_file(cluster, 1_100_000).fields["programs"] == ["publish-transposed"]

    if not IS_CONTROL:
        require_within(publish_transposed_file, 90, "a file is transposed", 3)
    cluster.sleep_slots(30)
    extend_schedule(cluster, 100)

    refills = []
    for index, node in enumerate(cluster.nodes):
        node.stop(signal.SIGTERM)
        node.start(release)
        require_within(lambda: node.has_exited() or node.is_ready(), 60, "0.3.0 has started")
        if node.has_exited():
            shutil.rmtree(node.data_directory)
            node.start(release)
            cluster.wait_until_ready([node])
            is_complete = wait_until(
                lambda: cluster.is_reported_complete(index), REFILL_TIMEOUT_SECS, 1
            )
            refills.append((is_complete, node.get_metric("store_records")))

    errors = [find_read_error(cluster, file, timeout_secs=10) for file in files]
    assert not any(errors), f"{errors}; (is_complete, store_records) of each refill: {refills}"
