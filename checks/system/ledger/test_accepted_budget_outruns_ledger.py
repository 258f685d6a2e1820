"""Under accepted settings, packages with receipts stay out of the final order while the load lasts.

The desired state has `packages_per_slot = 512` and `block_ms = 10000`, and one rollup sends 300
small packages in each slot of 1 s. Nothing fails. A block lists at most 2,048 of the core's 3,000
new reports. The test passes if the settings are refused, or if each receipt is in the final order
three blocks later. The control has `block_ms = 5000`.
"""

import json
import time

from support import BINARY, IS_CONTROL, SetupError, package_load, require

BLOCK_MS = 5000 if IS_CONTROL else 10_000
PACKAGES_PER_SECOND, LOAD_SECS, MAX_DELAY_SECS = 300, 110, 35


def test_accepted_budget_outruns_ledger(cluster):
    try:
        cluster.create_network(state_header=f"packages_per_slot = 512\nblock_ms = {BLOCK_MS}\n")
    except SetupError as error:
        require("block_ms" in str(error) or "packages_per_slot" in str(error), str(error))
        return
    cluster.start_network()
    output_path = cluster.directory / "final-order"
    arguments = ["follow", "--final", "--core", 0, "--network", "network.json", "--json"]
    follower = cluster.spawn_process([BINARY, *arguments], output_path)

    with package_load.run_load(cluster, [0], PACKAGES_PER_SECOND) as load:
        time.sleep(LOAD_SECS)
        require(follower.poll() is None, f"the follower exited: {output_path.read_text()[-300:]}")
        lines, end_time = output_path.read_text().split("\n")[:-1], time.time()
        status = cluster.get_status("--samples", 0)
    final = [json.loads(line) for line in lines if line.startswith("{")]
    final_hashes = {fields["package_hash"].removeprefix("0x") for fields in final}
    receipts = load.list_receipts()
    due = [each for each in receipts if each.receipt_time < end_time - MAX_DELAY_SECS]
    absent = [each for each in due if each.package_hash not in final_hashes]
    require(len(due) > 1000 and final, f"{len(due)} receipts are due, and {len(final)} are final")

    names = "slot", "first_open_slot", "is_ledger_halted", "ledger_height", "overloaded_cores"
    assert not absent, (
        f"{len(absent)} of {len(due)} packages are not in the final order {MAX_DELAY_SECS} s after "
        f"their receipts, the oldest after {end_time - absent[0].receipt_time:.0f} s (anchor slot "
        f"{absent[0].anchor_slot}), while the order has reached anchor slot "
        f"{final[-1]['anchor_slot']}; {len(final)} of {len(receipts)} are final; status: "
        f"{ {name: status[name] for name in names} }"
    )
