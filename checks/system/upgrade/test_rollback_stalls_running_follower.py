"""A follower that has seen one block returns no further package once all validators run 0.3.0 again.

A follower of the same binary that starts after the rollback does. In the control, the validators
restart with this release.
"""

import json
import signal

from support import (
    BINARY,
    IS_CONTROL,
    backups,
    get_release_binary,
    operator_steps,
    require,
    require_within,
    wait_until,
)
from support.load import certify_file


def test_rollback_stalls_running_follower(cluster):
    release = cluster.binary = get_release_binary("7ca1b54f")
    cluster.start(slot_ms=500, rotation_slots=5)
    operator_steps.stop_authority(cluster)
    cluster.binary = BINARY

    def restart_nodes(binary):
        for node in cluster.nodes:
            node.stop(signal.SIGTERM)
            node.start(binary)
            cluster.wait_until_ready([node])

    output_path, log_path = cluster.directory / "follow.out", cluster.directory / "follow.log"
    command = [BINARY, "follow", "--network", "network.json", "--core", 0, "--json"]
    with open(output_path, "w") as output, open(log_path, "w") as log:
        follower = cluster.open_process(command, stdout=output, stderr=log)

    def is_printed(package_hash):
        lines = output_path.read_text().split("\n")[:-1]
        return package_hash in [json.loads(line)["package_hash"] for line in lines]

    restart_nodes(BINARY)
    require_within(lambda: cluster.get_status()["ledger_height"], 60, "the ledger has started", 1)
    cluster.sleep_slots(10)
    first_hash = certify_file(cluster).fields["package_hash"]
    require_within(lambda: is_printed(first_hash), 30, "the follower has the first package")

    restart_nodes(BINARY if IS_CONTROL else release)
    cluster.sleep_slots(20)
    package_hash = certify_file(cluster).fields["package_hash"]
    hashes, error = backups.collect_followed(cluster, 0, {package_hash})
    require(package_hash in hashes, f"a new follower lacks the package too: {error}")

    assert wait_until(lambda: is_printed(package_hash), 45), (
        f"the follower (exit status {follower.poll()}) has logged {log_path.read_text()[-300:]}"
    )
