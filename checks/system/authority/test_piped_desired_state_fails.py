"""`network authority --once` fails if its desired state is a pipe. In the control it is a file."""

from support import BINARY, IS_CONTROL


def test_piped_desired_state_fails(cluster):
    cluster.start(slot_ms=250, epoch_slots=20, rotation_slots=10, horizon_epochs=1)
    cluster.authority.kill()
    cluster.authority.wait()
    source = "desired-state.toml" if IS_CONTROL else "<(cat desired-state.toml)"
    command = '"$0" network authority --network network.json --key authority.key --once'
    command += f" --horizon-epochs 1 --desired-state {source}"
    result = cluster.run_process(["bash", "-c", command, BINARY], timeout_secs=30)
    assert result.status == 0, f"exit status {result.status}: {result.last_error}"
