"""A validator moves with `public_address`, and is replaced. After a shared clock jump, `status`
must list it in `replaced_may_stop`. In the control the clocks do not jump.
"""

import signal

from support import BINARY, IS_CONTROL, build_offset_environment, require, wait_until

JUMP_SECS = 400
PORT_OFFSET = 10
NAMES = ["replaced_may_stop", "replaced_still_needed", "replaced_unreachable"]


def move_node(cluster, node):
    node.stop(signal.SIGTERM)
    scheduled_address = node.address
    node.port += PORT_OFFSET
    node.address = f"127.0.0.1:{node.port}"
    node.write_config(f'public_address = "{node.address}"')
    node.address = scheduled_address
    cluster.start_nodes([node])


def advance_clocks(cluster, nodes):
    for node in nodes:
        node.set_clock_offset(JUMP_SECS)
    cluster.authority.terminate()
    cluster.authority.wait(30)
    cluster.authority = cluster.spawn_process(
        [
            BINARY,
            "network",
            "authority",
            "--network",
            "network.json",
            *cluster.get_plan_arguments(),
        ],
        cluster.directory / "authority.log",
        build_offset_environment(JUMP_SECS),
    )


def test_jump_loses_announced_address(cluster):
    cluster.start(
        slot_ms=400,
        epoch_slots=20,
        rotation_slots=5,
        horizon_epochs=1,
        retention_slots=600,
        has_fake_clocks=True,
    )
    require(cluster.submit_file(cluster.create_file(10_000)).fields, "no receipt")
    move_node(cluster, cluster.nodes[5])
    predecessor = cluster.replace_validator(5)

    def list_states():
        status = cluster.get_status("--samples", 0)
        return [name for name in NAMES if status[name]]

    require(wait_until(list_states, 60) == ["replaced_still_needed"], "no handover has started")
    if not IS_CONTROL:
        advance_clocks(cluster, [predecessor, *cluster.nodes])
    cluster.sleep_slots(15)
    cluster.wait_until_ready(cluster.nodes)
    is_released = wait_until(lambda: list_states() == ["replaced_may_stop"], 40, 1)
    require(predecessor.process.poll() is None, "the predecessor has exited")
    require(not cluster.get_status()["unreachable_validators"], "a validator is unreachable")
    assert is_released, f"the running predecessor is in {list_states()}"
