"""A group of mocks withholds its guarantees, and releases them while the builders decide."""

import random
from functools import partial

from ..receipts import Verifier
from ..run import run_concurrently
from .checks import ABANDONED_IS_FINAL, find_abandoned_hashes
from .load import SETTLING_SLOTS, Load
from .mocks import run_mocks
from .services import CursorFollower

VARIANTS = dict.fromkeys([200, 252], "withheld false report")
VARIANTS |= {206: "valid assurance", 232: "holds all"}
SUBMISSION_SLOTS = 100
MAX_WORK_SECS = 40


def withhold_guarantees(load: Load) -> None:
    """The mocks do not vote, so they are as many as leave the ledger a quorum.
    A package may stay undecided, but none may be certified once its builder was told `Expired`."""
    cluster, builders, history = load.cluster, load.builders, load.cluster.history
    verifier = Verifier(load.profile, history.network_id, history.network_json)
    group = verifier.get_group([verifier.first_record], 0, 0)
    indices = {cluster.nodes[index]: index for index in group}

    def publish_file(rng: random.Random) -> None:
        core = int(cluster.get_time()) // load.profile.rotation_slots % load.profile.core_count
        builders.publish_interrupted_file(rng, core, MAX_WORK_SECS)

    seed = load.rng.getrandbits(32)
    with run_mocks(cluster, load.trace, indices, cluster.nodes, seed, VARIANTS):
        follower = CursorFollower(cluster, load.trace)
        try:
            cluster.sleep_until(6)
            with load.repeat_actions((publish_file, 24, 10)):
                cluster.sleep_slots(SUBMISSION_SLOTS)
            cluster.sleep_slots(SETTLING_SLOTS)
            hashes = set().union(*map(find_abandoned_hashes, load.trace.works))
            run_concurrently([partial(builders.request_receipt, item) for item in hashes], 12)
            for core in range(load.profile.core_count):
                builders.list_core(core)
        finally:
            follower.kill_process()
    contested_count = len(hashes & load.trace.find_disputed_hashes())
    load.trace.figures["expired packages whose guarantee the mocks released"] = contested_count
    load.record_observation(ABANDONED_IS_FINAL, contested_count > 0, "none was contested")
