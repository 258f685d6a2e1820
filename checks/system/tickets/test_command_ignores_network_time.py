"""The network keeps an offset of two epochs after all clocks were ahead and are corrected.

`tickets --epoch` should accept the epoch that `tickets` shows. In the control, no clock is ahead.
"""

from support import IS_CONTROL
from support.lottery import EPOCH_SLOTS, start_cluster


def test_command_ignores_network_time(cluster):
    start_cluster(cluster, first_slot=0, has_fake_clocks=True)
    for offset_secs in (0 if IS_CONTROL else 2 * EPOCH_SLOTS, 0):
        for node in cluster.nodes:
            node.set_clock_offset(offset_secs)
        cluster.sleep_slots(10)
        cluster.wait_until_ready(cluster.nodes)
    epoch = cluster.run_client("tickets").fields["epoch"]
    result = cluster.run_client("tickets", "--epoch", epoch)
    assert result.status == 0, f"--epoch {epoch} exits with {result.status}: {result.last_error}"
