"""Validator 5 has moved from IPv6 to IPv4, and the desired state has its DNS name. The authority
starts without a records file while the validators are down, which return 40 s later. Its records
must keep the IPv4 address. In the control the validators return before the authority starts.
"""

import time

from support import IS_CONTROL, require, wait_until
from support.split_records import sign_records, stop_authority, stop_nodes


def test_moved_authority_signs_first_address(cluster):
    def schedule_ipv6_address(nodes):
        nodes[5].address = f"[::1]:{nodes[5].port + 10}"
        cluster.write_desired_state()
        nodes[5].address = f"127.0.0.1:{nodes[5].port}"
        nodes[5].write_config(f'public_address = "{nodes[5].address}"')

    def preview_changes():
        """Compares the last record with the literal IPv4 address."""
        cluster.nodes[5].address = f"127.0.0.1:{cluster.nodes[5].port}"
        cluster.write_desired_state()
        arguments = ["network", "authority", "--dry-run", *cluster.get_plan_arguments()]
        return str(cluster.run_client(*arguments).fields)

    cluster.start(horizon_epochs=4, prepare_nodes=schedule_ipv6_address)
    stop_authority(cluster)
    cluster.write_desired_state()
    sign_records(cluster, 5, "first-host.records")
    require("::1" not in preview_changes(), "the last record still has the IPv6 address")
    cluster.nodes[5].address = f"localhost:{cluster.nodes[5].port}"
    cluster.write_desired_state()
    sign_records(cluster, 8, "first-host.records")

    stop_nodes(cluster.nodes)
    if IS_CONTROL:
        cluster.start_nodes(cluster.nodes)
    cluster.horizon_epochs = 16
    cluster.start_authority("--records", "second-host.records")
    time.sleep(40)
    if not IS_CONTROL:
        cluster.start_nodes(cluster.nodes)
    require(wait_until((cluster.directory / "second-host.records").exists, 60), "no new record")
    time.sleep(3)
    stop_authority(cluster)
    changes = preview_changes()
    assert "::1" not in changes, f"after the new records, --dry-run gives {changes}"
