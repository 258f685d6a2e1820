"""A network that was created three years ago, and has replaced its validators hundreds of times."""

import shutil
import signal
import time
from functools import partial

from ..cluster import Cluster, Node, start_nodes
from ..package_checks import describe_call
from ..procedures import is_ready
from ..run import RECOVERY_TIMEOUT_SECS, run_concurrently
from .builders import Builders
from .clocks import find_faketime_library
from .load import Load, poll_until
from .mocks import run_mocks
from .old_schedule import KEPT_COUNT, OldReceipt, OldSchedule
from .outages import pause_nodes, wipe_node
from .trace import Trace

AGE_DAYS = 3 * 365
AUTHORITY_KEY_FILE = "last-authority.key"
SYNC_TIMEOUT_SECS = 60
VERIFIER_COUNT = 8
# The retired keys agree that a year has passed, that no record exists and that nothing is stored.
UNANIMOUS_VARIANTS = {205: "denial", 208: "empty", 209: "a year ahead", 210: "no records"}
UNANIMOUS_VARIANTS |= {226: "far future", 233: "no records", 234: "a year ahead"}


def set_clocks_back(cluster: Cluster) -> None:
    cluster.command_prefix = [
        *["env", f"LD_PRELOAD={find_faketime_library()}", f"FAKETIME=-{AGE_DAYS}d"],
        *["NO_FAKE_STAT=1", "FAKETIME_DONT_FAKE_MONOTONIC=1", "FAKETIME_FORCE_MONOTONIC_FIX=0"],
        "FAKETIME_DISABLE_SHM=1",
    ]
    for node in cluster.nodes:
        node.command_prefix = cluster.command_prefix


def skip_years(load: Load) -> None:
    """Obtains real receipts, and then starts today's validators. One has its disk of then."""
    cluster, rng = load.cluster, load.create_rng()
    past_builders = Builders(cluster, Trace(), load.builders.files)
    works = [past_builders.publish_file(rng, core % 2, 0) for core in range(4)]
    receipts = [OldReceipt(bytes.fromhex(work.receipt or ""), True) for work in works]
    poll_until((cluster.directory / "authority.key.records").exists, RECOVERY_TIMEOUT_SECS)
    cluster.kill_authority()
    cluster.command_prefix = []
    for node in cluster.nodes:
        node.stop(signal.SIGTERM)
        node.command_prefix = []

    schedule = OldSchedule(cluster, rng)
    successors = [cluster.add_node() for _ in cluster.nodes[KEPT_COUNT:]]
    cluster.generate_key(AUTHORITY_KEY_FILE)
    epoch = int(cluster.get_time()) // load.profile.epoch_slots
    schedule.extend_until(epoch + 2, successors, AUTHORITY_KEY_FILE)
    cluster.authority_key_file = AUTHORITY_KEY_FILE
    cluster.final_nodes = successors + cluster.nodes[-KEPT_COUNT:]
    cluster.write_desired_state(cluster.final_nodes)
    # On an empty disk, a successor would wait for the head of a predecessor that has never run.
    for node, key in schedule.predecessor_keys.items():
        with (node.directory / "config.toml").open("a") as config_file:
            config_file.write(f'lost_predecessor = "{key}"\n')
    # No block has these records, so the ledger starts after them, as it does after an upgrade.
    for node in cluster.final_nodes:
        shutil.rmtree(node.data_directory / "ledger", ignore_errors=True)
        node.options = ["--records", f"{AUTHORITY_KEY_FILE}.records"]
    start_nodes(cluster.final_nodes)
    for node in cluster.final_nodes:
        node.options = []
    cluster.start_authority()
    wait_until_complete(load, "after years of records")
    check_old_receipts(load, receipts + schedule.receipts)
    for work in works:
        past_builders.fetch_by_receipt(work, "")
        call = past_builders.trace.fetches[-1].call
        load.record_observation(
            "years: an expired package is not served", not call.is_success, describe_call(call)
        )
    load.run_script(
        lambda _: wipe_validators_beside_retired_keys(load, receipts + schedule.receipts)
    )


def wait_until_complete(load: Load, condition: str) -> None:
    def is_complete() -> bool:
        is_up = all(map(is_ready, load.cluster.final_nodes))
        return is_up and load.get_status().get("incomplete_validators") == []

    start = time.monotonic()
    is_satisfied = poll_until(is_complete, SYNC_TIMEOUT_SECS)
    load.trace.figures[f"seconds until complete {condition}"] = time.monotonic() - start
    evidence = (
        [node.name for node in load.cluster.final_nodes if not is_ready(node)],
        load.get_status(),
    )
    load.record_observation(f"liveness: all are complete {condition}", is_satisfied, evidence)


def check_old_receipts(load: Load, receipts: list[OldReceipt]) -> None:
    def check_receipt(receipt: OldReceipt) -> None:
        path = str(load.builders.files.write_file(receipt.data))
        for options in ([], ["--online"], ["--records", f"{AUTHORITY_KEY_FILE}.records"]):
            call = load.cluster.run_client_command("verify", path, *options)
            if receipt.is_valid:
                is_verified = call.is_success and call.result["is_expired"]
                load.record_observation(
                    "years: an old receipt verifies", is_verified, describe_call(call)
                )
            else:
                name = "years: verify rejects a retired authority key"
                load.record_observation(name, not call.is_success, describe_call(call))

    # A rejection waits for the retired validators.
    run_concurrently([partial(check_receipt, receipt) for receipt in receipts], VERIFIER_COUNT)


def add_bootstrap_peer(cluster: Cluster) -> None:
    """The last validator of network.json has no honest peer there."""
    roster = cluster.final_nodes
    arguments = ["--key", f"{roster[0].name}/validator.key", "--address", roster[0].address]
    peer = cluster.run_setup_command(["show-key", *arguments])["peer"]
    with (roster[-1].directory / "config.toml").open("a") as config_file:
        config_file.write(f'bootstrap_peers = ["{peer}"]\n')


def wipe_validators_beside_retired_keys(load: Load, receipts: list[OldReceipt]) -> None:
    """Mocks hold all but one of the keys in network.json, which every new client asks first."""
    cluster, roster = load.cluster, load.cluster.final_nodes
    add_bootstrap_peer(cluster)
    load.check_progress("after years of records")
    indices = {node: index for index, node in enumerate(cluster.nodes[:-KEPT_COUNT])}
    run_retired_keys = partial(run_mocks, cluster, load.trace, indices, roster)
    with run_retired_keys(seed=load.rng.getrandbits(32), fixed_variants=UNANIMOUS_VARIANTS):
        check_wiped_validator(load, roster[-1])
        with pause_nodes(roster[-KEPT_COUNT:]):
            cluster.sleep_slots(30)
        load.check_progress("while retired keys are a year ahead")
    load.exit_stack.enter_context(run_retired_keys(seed=load.rng.getrandbits(32)))
    check_wiped_validator(load, roster[0])
    check_old_receipts(load, receipts)
    with pause_nodes(roster[-KEPT_COUNT:]):
        cluster.sleep_slots(30)


def check_wiped_validator(load: Load, node: Node) -> None:
    roster, works = load.cluster.final_nodes, load.builders.find_certified()
    wipe_node(node)
    wait_until_complete(load, f"after a wipe of {node.name}")
    # This leaves R validators, among them the first and the last.
    with pause_nodes(roster[1:-1][: len(roster) - load.profile.recovery_threshold]):
        for work in load.rng.sample(works, min(len(works), 6)):
            load.builders.fetch_by_receipt(work, "P2 a wiped validator regains its shards")
