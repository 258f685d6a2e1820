"""Builders submit during an even split of the schedule. One validator of the kept side is down when
the operator repairs it, and `list` must work afterwards. In the control, nobody submits.
"""

from concurrent.futures import ThreadPoolExecutor

from support import IS_CONTROL, require, wait_until
from support.even_split import find_diverging_rotation, repair_split, split_schedule


def test_repair_with_one_down_stops_listing(cluster):
    cluster.start(slot_ms=500, epoch_slots=20, rotation_slots=5, horizon_epochs=1)
    dropped_nodes = cluster.nodes[:3]
    kept_peers = split_schedule(cluster, dropped_nodes)
    cluster.start_nodes(dropped_nodes)
    cluster.sleep_until(find_diverging_rotation(cluster)[0])
    with ThreadPoolExecutor(24) as executor:
        for index in range(24):
            path = cluster.create_file(1_000)
            if not IS_CONTROL:
                executor.submit(cluster.submit_file, path, "--timeout-secs", 1, core=index % 2)
            cluster.sleep_slots(0.7)

    cluster.nodes[5].stop()
    repair_split(cluster, dropped_nodes, kept_peers)
    cluster.sleep_slots(20)
    results = [cluster.submit_file(cluster.create_file(1_000), core=core) for core in (0, 1)]
    require(all(each.status == 0 for each in results), "no receipts after the repair")
    cluster.sleep_slots(30)

    def list_errors():
        listings = [cluster.run_client("list", "--core", core, timeout_secs=20) for core in (0, 1)]
        return [each.last_error for each in listings if each.status != 0]

    wait_until(lambda: not list_errors(), 25, 1)
    errors = list_errors()
    output = cluster.run_client("follow", "--core", 0, "--core", 1, timeout_secs=15).stdout
    is_followed = all(result.fields["package_hash"] in output for result in results)
    print(f"with validator 5 down: {is_followed=}, {errors=}")
    cluster.nodes[5].start()
    has_recovered = wait_until(lambda: not list_errors(), 30, 1)
    assert not errors and is_followed, (
        f"with five of six validators, {is_followed=} and the errors of list are {errors}; with all six, {has_recovered=}"
    )
