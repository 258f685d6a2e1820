"""In a network that keeps a time offset, the authority signs, but its `--dry-run` fails and blames
the correct local clock. In the control, the clocks were never wrong.
"""

from support.network_offset import start_with_offset


def test_dry_run_ignores_network_offset(cluster):
    start_with_offset(cluster)
    result = cluster.run_client("network", "authority", "--dry-run", *cluster.get_plan_arguments())
    assert result.status == 0, f"--dry-run exited with {result.status} {result.last_error}"
