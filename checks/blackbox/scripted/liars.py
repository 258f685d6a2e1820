"""Scripts in which mock validators send well-formed false messages."""

import random
from collections.abc import Iterable, Iterator
from contextlib import AbstractContextManager, contextmanager
from functools import partial
from pathlib import Path

from ..clients import RELAYED_FILE_LEN
from ..cluster import Node, start_nodes
from ..mock.false_batches import (
    ANSWERED,
    ASSURED_IS_EXACT,
    INCOMPLETE_IGNORED,
    OUTSIDER_REFUSED,
    SURVIVES_TLS,
)
from ..mock.false_parts import FALSE_PARTS_REFUSED, PARTS_AGREE, TRUE_PARTS_SIGNED
from ..receipts import Verifier
from ..run import run_concurrently
from .checks import FINAL_READ
from .links import publish_medium_files
from .load import Load, poll_until
from .mocks import run_mocks
from .outages import kill_nodes, pause_nodes
from .slips import wait_for_new_record
from .turnover import HANDOVER_TIMEOUT_SECS

# The streams on which a run must have sent false messages.
REQUIRED_KINDS = (134, 135, 138, 200, 203, 205, 206, 207, 208, 209, 211, 224, 226, 232, 234, 252)
BATCH_CHECKS = (
    *[ANSWERED, ASSURED_IS_EXACT, INCOMPLETE_IGNORED, OUTSIDER_REFUSED, SURVIVES_TLS],
    *[FALSE_PARTS_REFUSED, PARTS_AGREE, TRUE_PARTS_SIGNED],
)
LOTTERY_COUNT = 4
MAX_CONTROL_ROUND_COUNT = 5
# What a quorum of mocks answers in the control.
CONTROL_VARIANTS = {200: "false report", 252: "false report", 205: "denial", 206: "valid assurance"}
CONTROL_VARIANTS |= {208: "empty", 209: "truth", 226: "far future", 234: "truth"}


def choose_colluders(load: Load, count: int) -> list[Node]:
    """The first two share a core in the second epoch, so that they can sign a guarantee."""
    history, nodes = load.cluster.history, load.cluster.nodes
    verifier = Verifier(load.profile, history.network_id, history.network_json)
    pair = [*verifier.get_group([verifier.first_record], 0, load.profile.epoch_slots)][:2]
    others = load.rng.sample(sorted(set(range(len(nodes))) - set(pair)), count - 2)
    return [nodes[index] for index in pair + others]


def replace_with_mocks(load: Load, nodes: list[Node]) -> AbstractContextManager[None]:
    roster, profile = load.cluster.nodes, load.profile
    return run_mocks(
        *(load.cluster, load.trace, {node: roster.index(node) for node in nodes}, roster),
        seed=load.rng.getrandbits(32),
        fixed_variants=CONTROL_VARIANTS if profile.is_control else None,
    )


def find_co_guarantors(load: Load, nodes: list[Node]) -> list[Node]:
    """Returns those of the real `nodes` that share a group with a mock."""
    status = load.cluster.run_client_command("status", "--samples", "0", "--groups").result or {}
    roster = load.cluster.final_nodes
    groups = [{roster[index] for index in group} for group in status.get("groups", [])]
    return [node for group in groups if group - set(nodes) for node in group & set(nodes)]


def submit_to_mock_leads(load: Load, nodes: list[Node]) -> None:
    """Only a long package goes to a lead, over CE 200. A mock is that if its group has no other."""
    publish_file = partial(load.builders.publish_file, byte_count=RELAYED_FILE_LEN)
    with kill_nodes(find_co_guarantors(load, nodes)):
        for core in range(load.profile.core_count):
            load.start_task(partial(publish_file, load.create_rng(), core, 0))
        load.cluster.sleep_slots(3 * load.profile.rotation_slots)


def submit_through_mocks(load: Load, nodes: list[Node], rng: random.Random) -> None:
    """Two real guarantors answer before a mock, so this pauses a mock's co-guarantors while
    builders start on each core."""
    with pause_nodes(find_co_guarantors(load, nodes)):
        for core in [*range(load.profile.core_count)] * 2:
            load.start_task(partial(load.builders.publish_file, load.create_rng(), core, 0))
        load.cluster.sleep_slots(rng.uniform(2, 4))
    load.cluster.sleep_slots(2)


@contextmanager
def run_further_builders(load: Load) -> Iterator[None]:
    """Its end waits for every builder's final answer, which needs a quorum of real validators."""
    with load.repeat_actions((load.builders.import_segment, 3, 2)):
        yield
    load.join_tasks()


def disturb_real_validators(load: Load, nodes: list[Node], round_count: int) -> None:
    """While some are absent, every quorum that answers includes the mocks."""
    cluster, rng = load.cluster, load.create_rng()
    submit_to_mock_leads(load, nodes)
    end_slot = cluster.get_time() + 2.5 * load.profile.epoch_slots
    while cluster.get_time() < end_slot:
        submit_through_mocks(load, nodes, rng)
    for _ in range(round_count):
        with rng.choice([pause_nodes, kill_nodes])(rng.sample(nodes, rng.randint(1, 3))):
            cluster.sleep_slots(rng.uniform(4, 22))
        cluster.sleep_slots(rng.uniform(4, 12))


def require_false_messages(load: Load, kinds: Iterable[int]) -> None:
    for kind in kinds:
        is_sent = any(name.startswith(f"CE {kind} ") for name in load.trace.false_message_counts)
        load.record_observation("mocks: each stream carried false messages", is_sent, f"CE {kind}")


def lie_with_tolerated_count(load: Load) -> None:
    """The real validators are a bare quorum. The mocks also answer the final queries."""
    mocks = choose_colluders(load, load.profile.validator_count - load.profile.quorum)
    push_kinds = (212, 213) if load.profile.has_relays else (204, 241)
    load.exit_stack.callback(require_false_messages, load, REQUIRED_KINDS + push_kinds)
    load.exit_stack.enter_context(replace_with_mocks(load, mocks))
    with run_further_builders(load):
        disturb_real_validators(load, [node for node in load.cluster.nodes if node not in mocks], 3)


def lie_in_batches(load: Load) -> None:
    """The real validators are a bare quorum, and stay up, so each must answer every request."""
    mocks = choose_colluders(load, load.profile.validator_count - load.profile.quorum)
    nodes = [node for node in load.cluster.nodes if node not in mocks]

    def publish_chained_file(rng: random.Random) -> None:
        load.builders.publish_file(rng, kill_share=0, byte_count=RELAYED_FILE_LEN)

    with replace_with_mocks(load, mocks):
        with publish_medium_files(load), load.repeat_actions((publish_chained_file, 1, 2)):
            load.cluster.sleep_slots(4 * load.profile.epoch_slots)
        load.check_progress("beside false batches and parts")
        for pid in [node.process.pid for node in nodes if node.process]:
            peak_kib = int(Path(f"/proc/{pid}/status").read_text().split("VmHWM:")[1].split()[0])
            load.record_observation("batches: memory stays under 1 GiB", peak_kib < 2**20, peak_kib)
    start_nodes(mocks)
    require_false_messages(load, (204, 205, 244, 245))
    names = {item.name for item in load.trace.observations}
    for name in BATCH_CHECKS:
        load.record_observation("mocks: each check of batches and parts ran", name in names, name)


def lie_with_a_third(load: Load) -> None:
    """Every certificate needs a mock. The real validators of their keys return on old disks."""
    mocks = choose_colluders(load, load.profile.core_count)
    with run_further_builders(load):
        with replace_with_mocks(load, mocks):
            disturb_real_validators(
                load, [node for node in load.cluster.nodes if node not in mocks], 3
            )
            works = load.builders.find_certified()
            name = "P2 reads succeed while a third lie"
            run_concurrently(
                [partial(load.builders.fetch_by_receipt, item, name) for item in works], 8
            )
        start_nodes(mocks)
    require_false_messages(load, REQUIRED_KINDS)


def lie_and_vanish(load: Load) -> None:
    """A third of the validators are killed, and later their mocks. Neither sends the other's
    stateless resets, so followers and the authority must give up silent connections themselves."""
    cluster = load.cluster
    mocks, others = cluster.nodes[:3], cluster.nodes[3:]
    for node in mocks:
        node.stop()
    with replace_with_mocks(load, mocks):
        # An absent validator makes clients ask for the announced addresses.
        for nodes in others[:2], others[2:5]:
            cluster.sleep_slots(20)
            with kill_nodes(nodes):
                cluster.sleep_slots(8)
        cluster.sleep_slots(16)
    start_nodes(mocks)
    wait_for_new_record(load, "after the mocks have vanished")


def lie_with_retired_keys(load: Load) -> None:
    """Two mocks are replaced and stay up. Then two further validators become mocks."""
    cluster, nodes = load.cluster, load.cluster.nodes
    *retired, first, second = choose_colluders(load, 4)
    successors = {node: cluster.add_node() for node in retired}
    cluster.final_nodes = roster = [successors.get(node, node) for node in nodes]

    def is_replaced() -> bool:
        status = load.get_status()
        keys = str(status.get("replaced_still_needed")) + str(status.get("replaced_may_stop"))
        is_complete = not status.get("incomplete_validators", True)
        return is_complete and all(node.address in keys for node in retired)

    with (
        replace_with_mocks(load, retired),
        run_further_builders(load),
    ):
        cluster.write_desired_state(roster)
        start_nodes(list(successors.values()))
        name = "liveness: successors of mocks rebuild their shards"
        load.record_observation(
            name, poll_until(is_replaced, HANDOVER_TIMEOUT_SECS), load.get_status()
        )
    indices = {node: nodes.index(node) for node in [first, second, *retired]}
    load.exit_stack.callback(require_false_messages, load, (*REQUIRED_KINDS, 231))
    load.exit_stack.enter_context(
        run_mocks(cluster, load.trace, indices, roster, load.rng.getrandbits(32))
    )
    with run_further_builders(load):
        disturb_real_validators(load, [node for node in roster if node not in indices], 2)


def lie_about_tickets(load: Load) -> None:
    """Two of nine proxies forward nothing. `check_tickets` judges the pools and outcomes."""
    cluster, profile = load.cluster, load.profile
    mocks = choose_colluders(load, profile.validator_count - profile.quorum)
    nodes = [node for node in cluster.nodes if node not in mocks]
    with replace_with_mocks(load, mocks):
        # The real validators of the mocks' keys may have sent tickets in the first epoch.
        for epoch in range(1, 1 + LOTTERY_COUNT):
            load.builders.publish_file(load.create_rng(), kill_share=0)
            for share in (5 / 12 + 0.02, 0.85):
                cluster.sleep_until((epoch + share) * profile.epoch_slots)
                run_concurrently(
                    [partial(load.builders.files.view_lottery, node, epoch + 1) for node in nodes]
                )
            views = [view.call.result for view in cluster.history.lottery_views[-len(nodes) :]]
            own_ids = {ticket["id"] for view in views for ticket in view["own_tickets"]}
            for view in views:
                extra_ids = {ticket["id"] for ticket in view["pool"]} - own_ids
                load.record_observation(
                    "P4 a pool has only tickets that a sender made", not extra_ids, extra_ids
                )
    require_false_messages(load, (131, 132, 220, 221))


def submit_until_mocks_sign(load: Load, mocks: list[Node]) -> None:
    """Two real validators in one group certify the true result. Another core then has only mocks,
    although a builder that waits for them can also rotate to the real pair."""
    history, mock_keys = load.cluster.history, {node.key for node in mocks}
    verifier = Verifier(load.profile, history.network_id, history.network_json)
    cores, submit = range(load.profile.core_count), load.builders.submit_program
    for _ in range(MAX_CONTROL_ROUND_COUNT):
        run_concurrently([partial(submit, load.create_rng(), 1, core) for core in cores])
        for work in load.builders.find_certified():
            receipt = verifier.verify_receipt(bytes.fromhex(work.receipt or ""))
            if mock_keys.issuperset(receipt.signer_keys):
                return


def lie_with_a_quorum(load: Load) -> None:
    """The control. No promise holds against a quorum, so the check must report violations."""
    builders, rng = load.builders, load.create_rng()
    works = [builders.publish_file(rng, core, 0) for core in range(load.profile.core_count)]
    mocks = choose_colluders(load, load.profile.quorum)
    with replace_with_mocks(load, mocks):
        load.cluster.sleep_slots(3 * load.profile.window_slots)
        submit_until_mocks_sign(load, mocks)
        with kill_nodes([node for node in load.cluster.nodes if node.process]):
            for work in works:
                builders.list_core(work.core)
                builders.fetch_selected_file(
                    work, ["--package", work.result["package_hash"]], FINAL_READ
                )
