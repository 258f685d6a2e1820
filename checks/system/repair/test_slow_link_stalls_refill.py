"""A refill nearly stops if the validator's downlink is slower than `repair_mbit`.

Validator 0 restarts on an empty directory, behind a downlink of 50 Mbit/s, with `link_mbit = 50` and
the default `repair_mbit` of 100. Nothing else uses that link. Once its requests have accumulated, it
must store at least a third of what the link carries. The control has `repair_mbit = 40`.
"""

import shutil
import time

from support import IS_CONTROL, require, run_checked, stored_shards

PACKAGE_COUNT, FILE_BYTES, LINK_MBIT = 80, 12_000_000, 50
WARM_UP_SECS, MEASURED_SECS = 35, 60


def limit_downlink(node):
    rate, match = f"rate {LINK_MBIT}mbit", f"match ip dport {node.port} 0xffff"
    for command in [
        "qdisc add dev lo root handle 1: htb default 0",
        f"class add dev lo parent 1: classid 1:2 htb {rate} quantum 1500 burst 64k cburst 64k",
        f"qdisc add dev lo parent 1:2 bfifo limit {LINK_MBIT * 12_500}",
        f"filter add dev lo parent 1: protocol ip u32 match ip protocol 17 0xff {match} flowid 1:2",
    ]:
        run_checked("tc", *command.split())


def test_slow_link_stalls_refill(cluster):
    cluster.start()
    stored_shards.certify_packages(cluster, PACKAGE_COUNT, FILE_BYTES, count_per_slot=1)
    cluster.sleep_slots(3)
    node = cluster.nodes[0]
    node.stop()
    shutil.rmtree(node.data_directory)
    node.write_config(f"link_mbit = {LINK_MBIT}\n" + ("repair_mbit = 40" if IS_CONTROL else ""))
    limit_downlink(node)
    cluster.start_nodes([node])

    time.sleep(WARM_UP_SECS)
    first = node.get_metrics("missing_shards", "restored_bytes_total")
    require(first["missing_shards"] > PACKAGE_COUNT / 2, f"the backlog is too short: {first}")
    time.sleep(MEASURED_SECS)
    last = node.get_metrics("missing_shards", "restored_bytes_total")
    restored_bytes = last["restored_bytes_total"] - first["restored_bytes_total"]
    restored_mbit = restored_bytes * 8 / MEASURED_SECS / 1e6
    print(f"validator 0 restored {restored_mbit:.1f} Mbit/s")
    assert restored_mbit > LINK_MBIT / 3, (
        f"validator 0 restored {restored_mbit:.1f} Mbit/s over an idle link of {LINK_MBIT}: in "
        f"{MEASURED_SECS} s, missing_shards went from {first['missing_shards']:.0f} to "
        f"{last['missing_shards']:.0f}"
    )
