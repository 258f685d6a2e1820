"""A validator that announces `public_address` and is then replaced stays in `replaced_unreachable`.

It runs, and its successor copies its shards. With --control, it does not move before its replacement.
"""

from harness import (
    BASE_PORT,
    IS_CONTROL,
    fetch_http,
    log_message,
    poll_until,
    run_scenario,
    wait_until,
)

FIELD_NAMES = ("replaced_still_needed", "replaced_may_stop", "replaced_unreachable")


def replace_moved_validator(cluster):
    cluster.create_network()
    cluster.start_network()
    predecessor, successor = cluster.validators[5], cluster.add_validator()
    get_fields = lambda: {
        name: value for name, value in cluster.get_status().items() if name in FIELD_NAMES
    }
    with cluster.run_load():
        if not IS_CONTROL:
            predecessor.stop()
            predecessor.port = BASE_PORT + 9
            predecessor.write_config(f'public_address = "127.0.0.1:{predecessor.port}"')
            predecessor.start()
            wait_until(
                lambda: cluster.is_reported_complete(5), 30, "`status` reaches the new address"
            )
            log_message("`status` reaches validator 5 at its announced address")
        cluster.validators[5] = successor
        cluster.write_desired_state()
        successor.start()
        wait_until(lambda: any(get_fields().values()), 60, "the replacement is in force")
        wait_until(lambda: cluster.is_reported_complete(5), 30, "the successor is complete")
        may_stop = poll_until(lambda: get_fields()["replaced_may_stop"], 40)
    health_code = fetch_http(predecessor.port, "/health")[0]
    return not may_stop, f"the predecessor's /health is {health_code}; {get_fields()}"


run_scenario(replace_moved_validator)
