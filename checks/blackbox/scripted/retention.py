"""Scripts that outlast several retention periods, so that shards and events are deleted."""

import random
from collections.abc import Callable
from functools import partial

from ..history import Content
from ..package_checks import describe_call
from ..run import RECOVERY_TIMEOUT_SECS
from .archive import read_archive, write_archive_briefly
from .builders import UNKNOWN_TEXT
from .load import Load, poll_until
from .outages import wipe_node
from .services import CursorFollower, Gateways
from .upgrade import upgrade_by_the_guide, wait_until_healthy

NOT_BEFORE = "expiry: nothing is denied before its retention ends"
NEVER_INVALID = "expiry: a true commitment never gets 418"
EXPIRES = "expiry: an old package is no longer served"
IDLE_CORE_WORKS = "expiry: a core works after its events have expired"


class ExpiringLoad:
    """The last core stays idle, apart from one package at the start and one at the end."""

    def __init__(self, load: Load) -> None:
        self.load, self.cluster, self.builders = load, load.cluster, load.builders
        self.idle_core = load.profile.core_count - 1
        # A lower bound of the end of each input's retention.
        self.expiry_slots: dict[Content, int] = {}

    def publish_file(self, rng: random.Random) -> None:
        self.builders.publish_file(rng, rng.randrange(self.idle_core), kill_share=0.2)

    def put_input(self, rng: random.Random) -> None:
        gateways, anchor_slot = self.load.gateways, int(self.cluster.get_time()) - 1
        gateways.put_input(rng)
        for _, content in gateways.commitments[-1:]:
            self.expiry_slots.setdefault(content, self.load.profile.get_expiry_slot(anchor_slot))

    def get_input(self, rng: random.Random) -> None:
        gateways, record = self.load.gateways, self.load.record_observation
        if candidates := [item for item in gateways.commitments if item[1] in self.expiry_slots]:
            commitment, content = rng.choice(candidates)
            status, body = gateways.send_request(
                gateways.reader, f"/get/0x{commitment.hex()}", None
            )
            evidence = f"0x{commitment.hex()}: {status} {body[:200]!r}"
            record(NEVER_INVALID, status != 418, evidence)
            if self.cluster.get_time() < self.expiry_slots[content]:
                is_exact = status != 200 or body == content.generate_bytes()
                record(NOT_BEFORE, is_exact and status != 404, evidence)

    def fetch_oldest_file(self, rng: random.Random) -> None:
        now, path = self.cluster.get_time(), self.builders.files.create_path()
        works = self.builders.find_certified()
        if works := [work for work in works if 0 < work.result["retention_end_slot"] - now < 6]:
            result = rng.choice(works).result
            call = self.cluster.run_client_command(
                *["fetch", "file", "--package", result["package_hash"], "--output", str(path)]
            )
            if call.end < result["retention_end_slot"]:
                is_denied = UNKNOWN_TEXT in call.log or "retention" in call.log
                self.load.record_observation(NOT_BEFORE, not is_denied, describe_call(call))

    def check_idle_core(self, follower: CursorFollower) -> None:
        load, rng = self.load, self.load.create_rng()
        follower.process = follower.spawn_process()
        result = self.builders.publish_file(rng, self.idle_core, kill_share=0).result
        is_followed = poll_until(
            lambda: result["report_hash"] in follower.find_printed_values("report_hash"),
            RECOVERY_TIMEOUT_SECS,
        )
        follower.kill_process()
        load.record_observation(IDLE_CORE_WORKS, is_followed, f"{follower.name} lacks {result}")
        call = self.cluster.run_client_command("list", "--core", str(self.idle_core))
        is_listed = call.is_success and result["report_hash"] in str(call.result)
        load.record_observation(IDLE_CORE_WORKS, is_listed, describe_call(call))

    def run_script(self, script: Callable[[], None], has_archive: bool = False) -> None:
        load, cluster, trace = self.load, self.cluster, self.load.trace
        cluster.sleep_until(2)
        first = self.builders.publish_file(load.create_rng(), self.idle_core, kill_share=0)
        with load.exit_stack as stack:
            load.gateways = Gateways(cluster, trace)
            stack.callback(load.gateways.kill_processes)
            load.followers = [load.start_follower(False)]
            with load.repeat_actions(
                (self.publish_file, 2 * self.idle_core, 2),
                (self.put_input, 1, 2),
                (self.get_input, 2, 0.5),
                (self.fetch_oldest_file, 2, 0.5),
                (partial(write_archive_briefly, load), 2 * has_archive, 2),
            ):
                script()
            load.wait_for_followers(load.followers)
            self.check_expiry(first.result["package_hash"])
            if has_archive:
                read_archive(load)

    def check_expiry(self, package_hash: str) -> None:
        call = self.cluster.run_client_command(
            "fetch",
            "file",
            "--package",
            package_hash,
            "--output",
            str(self.builders.files.create_path()),
        )
        self.load.record_observation(EXPIRES, UNKNOWN_TEXT in call.log, describe_call(call))


def refill_after_expiry(load: Load) -> None:
    """Wipes each validator in turn, once the first events have outlived two retention periods."""
    cluster, expiring_load = load.cluster, ExpiringLoad(load)

    def wipe_each_validator() -> None:
        load.followers.append(load.start_follower(True))
        follower = CursorFollower(cluster, load.trace, True, [expiring_load.idle_core])
        poll_until(follower.read_entries, RECOVERY_TIMEOUT_SECS)
        cluster.sleep_slots(2)
        follower.kill_process()
        cluster.sleep_slots(2.5 * load.profile.retention_slots)
        for node in load.rng.sample(cluster.nodes, len(cluster.nodes)):
            wipe_node(node)
            cluster.sleep_slots(4)
            # A further wipe could exceed the tolerated losses.
            if wait_until_healthy(load, "incomplete", "unreachable").get("incomplete_validators"):
                break
        expiring_load.check_idle_core(follower)

    expiring_load.run_script(wipe_each_validator, has_archive=True)


def upgrade_during_expiry(load: Load) -> None:
    def upgrade_network() -> None:
        load.cluster.sleep_slots(load.profile.retention_slots)
        upgrade_by_the_guide(load)

    ExpiringLoad(load).run_script(upgrade_network)
