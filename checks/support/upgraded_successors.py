"""Replaces three of six validators under an earlier release, stops each predecessor once it may
stop, and then upgrades all validators at once."""

import signal
import time

from . import BINARY, get_release_binary, require, wait_until
from .releases import upgrade_node


def check_upgrade(
    cluster, release, *, is_rollback=False, is_restarted=False, sets_lost_predecessor=False
):
    """Asserts that the upgraded network lists a package from before the replacements as certified.

    With `is_rollback`, the successors run this release before their takeovers. With `is_restarted`,
    they restart once more before the last two validators are upgraded.
    """
    cluster.binary = get_release_binary(release)
    cluster.start(slot_ms=500, epoch_slots=10, rotation_slots=5, horizon_epochs=4)
    package = cluster.submit_file(cluster.create_file(10_000)).fields
    package_hash = package["package_hash"]
    predecessors, successors = cluster.nodes[:3], [cluster.create_node() for _ in range(3)]
    cluster.sleep_until(30)
    cluster.nodes[:3] = successors
    cluster.write_desired_state()
    if is_rollback:
        for node in successors:
            node.start(BINARY)
        for node in successors:
            checkpoint_path = node.data_directory / "state/custody-cursor"
            require(wait_until(checkpoint_path.exists, 60, 0.05), "no checkpoint after 60 s")
            node.stop(signal.SIGTERM)
            node.start()
    else:
        for node in successors:
            node.start()
    are_released = wait_until(lambda: len(cluster.get_status()["replaced_may_stop"]) == 3, 200, 1)
    require(are_released, "the predecessors may not stop after 200 s")
    for node in predecessors:
        node.stop(signal.SIGTERM)
    # The schedule must outlast the upgrade.
    cluster.authority.kill()
    cluster.authority.wait()
    cluster.horizon_epochs = 100
    cluster.start_authority()
    cluster.sleep_slots(24)

    print(f"upgrading in slot {cluster.get_slot():.0f}")
    for node in cluster.nodes:
        node.stop(signal.SIGTERM)
    for node, predecessor in zip(successors, predecessors, strict=True):
        if sets_lost_predecessor:
            node.write_config(f'lost_predecessor = "{predecessor.keys["ed25519"]}"')
    for node in cluster.nodes[:4]:
        node.start(BINARY)
    if is_restarted:
        time.sleep(30)
        for node in successors:
            upgrade_node(node)
    for node in cluster.nodes[4:]:
        node.start(BINARY)
    cluster.wait_until_ready(cluster.nodes)

    # The changelog upgrades the clients too.
    cluster.binary = BINARY

    def list_verdicts():
        listing = cluster.run_client("list", "--core", 0, timeout_secs=20)
        if listing.status != 0:
            return listing.last_error
        packages = listing.fields["packages"]
        return [each["is_certified"] for each in packages if each["package_hash"] == package_hash]

    # The verdict is unknown while the ledger has listed the package and not yet certified it.
    def is_slot_closed():
        assert list_verdicts() not in ([False], []), "a certified package is denied"
        return (cluster.get_status()["first_open_slot"] or 0) > package["anchor_slot"]

    # The first block can take several rounds, and each successor then asks its predecessor.
    is_closed = wait_until(is_slot_closed, 45)
    wait_until(lambda: list_verdicts() != [None], 20)
    verdicts = list_verdicts()
    is_complete = wait_until(lambda: not cluster.get_status()["incomplete_validators"], 45, 1)
    summary = f"{is_complete=}, {is_closed=}, is_certified {verdicts}"
    assert is_complete and is_closed and verdicts == [True], f"with all six up: {summary}"
