"""The lottery for epoch 2 of a network with 60 slots of 1 s per epoch, and faults for it."""

import subprocess
from contextlib import contextmanager, suppress

from . import require

EPOCH_SLOTS = 60
TICKETS_PER_VALIDATOR = 2
START_SLOT = 60
SUBMISSION_SLOT = 63
WINDOW_START_SLOT = 65
ON_TIME_END_SLOT = 75
DECISION_SLOT = 84.6
WINDOW_END_SLOT = 85
MERGE_END_SLOT = 88


def start_cluster(cluster, first_slot=45, **options):
    cluster.start(
        epoch_slots=EPOCH_SLOTS,
        tickets_per_validator=TICKETS_PER_VALIDATOR,
        age_secs=first_slot,
        **options,
    )
    require(cluster.get_slot() < START_SLOT - 2, "the validators were ready too late")


def start_cluster_with_replacement(cluster, **options):
    """Replaces validator 0 from epoch 2 on, and returns the predecessor."""
    start_cluster(cluster, first_slot=35, horizon_epochs=1, **options)
    cluster.authority.terminate()
    cluster.authority.wait()
    predecessor = cluster.replace_validator(0)
    cluster.horizon_epochs = 2
    cluster.start_authority()
    return predecessor


def get_tickets(cluster, node):
    return cluster.run_client("tickets", "--key", node.key_path).fields


def get_pool_ids(cluster, node):
    return {ticket["id"] for ticket in get_tickets(cluster, node)["pool"]}


def get_outcomes(cluster, node):
    """Returns the outcome, or the reason of the failure, of each own ticket of `node`, by ID."""
    own_tickets = get_tickets(cluster, node)["own_tickets"]
    return {ticket["id"]: ticket.get("reason", ticket["outcome"]) for ticket in own_tickets}


def require_all_tickets(cluster, node):
    """Rules out a lack of CPU time for proofs, by the tickets of `node`, which has no fault."""
    own_count = len(get_outcomes(cluster, node))
    require(own_count == TICKETS_PER_VALIDATOR, f"a healthy validator made {own_count} tickets")


def get_primary_proxy(cluster, ticket_id):
    return cluster.nodes[int(ticket_id[-8:], 16) % len(cluster.nodes)]


def start_partition(first_nodes, second_nodes):
    ports = [", ".join(str(node.port) for node in each) for each in (first_nodes, second_nodes)]
    rules = "".join(
        f"udp sport {{ {source} }} udp dport {{ {destination} }} drop\n"
        for source, destination in (ports, ports[::-1])
    )
    chain = f"chain input {{\ntype filter hook input priority 0;\n{rules}}}"
    table = f"table inet faults {{ {chain}\n}}\n"
    subprocess.run(["nft", "-f", "-"], input=table, text=True, check=True)


def end_partition():
    subprocess.run(["nft", "delete", "table", "inet", "faults"], check=True)


class SmallDisk:
    """A tmpfs as the data directory of validator 0."""

    def mount(self, nodes):
        self.path = nodes[0].data_directory
        self.path.mkdir()
        subprocess.run(["mount", "-t", "tmpfs", "-o", "size=64m", "tmpfs", self.path], check=True)

    def fill(self):
        with suppress(OSError):
            (self.path / "filler").write_bytes(bytes(65 << 20))

    def free(self):
        (self.path / "filler").unlink(missing_ok=True)


@contextmanager
def start_cluster_with_small_disk(cluster):
    disk = SmallDisk()
    start_cluster(cluster, prepare_nodes=disk.mount)
    yield disk
