"""After an outage from which one validator does not return, a package is never decided.

Nobody lies and no disk is lost. The four validators that did not sign are down when the package is
guaranteed, and three of them restart after its distribution window. In the variant `short-outage`
the signers crash too, and five validators restart at once. In `replaced` the sixth is also replaced
by a new key. In the control all six restart.
"""

import pytest

from support import IS_CONTROL, SetupError, require_within

ROTATION_SLOTS, TIMEOUT_SECS = 10, 60


def check_outcome(cluster, variant):
    cluster.start(slot_ms=500, rotation_slots=ROTATION_SLOTS, epoch_slots=20, horizon_epochs=4)
    start_slot = (int(cluster.get_slot()) // ROTATION_SLOTS + 1) * ROTATION_SLOTS
    cluster.sleep_until(start_slot)
    signers = cluster.publish_file("probe").fields["signers"]
    other_nodes = [node for node in cluster.nodes if node.number not in signers]
    for node in other_nodes:
        node.stop()
    if "is guaranteed" not in cluster.publish_file("block", timeout_secs=2).stderr:
        raise SetupError("the package was not guaranteed during the outage")
    if variant == "short-outage":
        for node in cluster.nodes:
            node.stop()
    else:
        cluster.sleep_until(start_slot + 26)
    dead_node = None if IS_CONTROL else other_nodes[0]
    cluster.start_nodes([n for n in cluster.nodes if n.has_exited() and n is not dead_node])
    if dead_node and variant == "replaced":
        lost_key = dead_node.keys["ed25519"]
        cluster.replace_validator(dead_node.number, f'lost_predecessor = "{lost_key}"')

        def is_replaced():
            return not cluster.get_status()["unreachable_validators"]

        require_within(is_replaced, 120, "the successor is in office")
    cluster.sleep_until(start_slot + 26)
    cluster.publish_file("later").require_success()

    result = cluster.publish_file("block", timeout_secs=TIMEOUT_SECS)
    status = cluster.get_status()
    names = ["has_quorum", "unreachable_validators", "incomplete_validators"]
    print({name: status[name] for name in names})
    if result.status == 0:
        print("the resumed submission ended with a receipt")
        return
    print(result.stderr.strip())
    slot_count = int(cluster.get_slot()) - start_slot - ROTATION_SLOTS - 2
    raise AssertionError(f"no receipt and no `Expired` {slot_count} slots after the signing window")


@pytest.mark.parametrize("variant", ["long-outage", "short-outage"])
def test_undecided_with_one_validator_down(cluster, variant):
    check_outcome(cluster, variant)


def test_replacement_decides_the_package(cluster):
    check_outcome(cluster, "replaced")
