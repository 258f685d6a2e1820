"""Mistakes of operators and builders. Each is refused or harmless, and none loses data."""

import json
import shutil
from pathlib import Path

from ..cluster import Node
from ..package_checks import describe_call
from ..receipts import Verifier
from .load import Load, poll_until
from .outages import kill_nodes
from .turnover import HANDOVER_TIMEOUT_SECS

REFUSAL_TIMEOUT_SECS = 15


def make_mistakes(load: Load) -> None:
    overwrite_files(load)
    misconfigure_validator(load)
    misuse_journal_and_cursor(load)
    delete_files_of_running_validators(load)
    misconfigure_authority(load)
    break_desired_state(load)
    replace_all_validators_at_once(load)


def check_refusal(load: Load, arguments: list[str], kept_path: Path) -> None:
    """The command must fail by itself, and leave the file `kept_path` as it was."""
    content = kept_path.read_bytes()
    call = load.cluster.run_command(arguments, REFUSAL_TIMEOUT_SECS)
    is_kept = kept_path.exists() and kept_path.read_bytes() == content
    is_refused = not call.is_success and "error" in call.log.lower()
    is_refused &= (call.end - call.start) * load.profile.slot_ms < REFUSAL_TIMEOUT_SECS * 1e3
    load.record_observation("slips: a wrong command is refused", is_refused, describe_call(call))
    load.record_observation("slips: a wrong command changes no file", is_kept, describe_call(call))
    if not is_kept:
        kept_path.write_bytes(content)


def overwrite_files(load: Load) -> None:
    """The targets are copies, so that a violation does not disturb the load."""
    cluster, work = load.cluster, load.builders.publish_file(load.create_rng(), 0, 0)
    directory, package = cluster.directory, ["--package", work.result["package_hash"]]
    network = ["--network", "network.json"]
    for source in ("network.json", "authority.key"):
        target = shutil.copy(directory / source, directory / f"copy-of-{source}")
        submit = [
            "submit",
            *network,
            "--key",
            "builder.key",
            "--core",
            "0",
            "--file",
            "builder.key",
        ]
        for arguments in (
            ["keygen", "--output"],
            ["network", "create", *cluster.get_plan_arguments(), "--output"],
            ["fetch", "file", *network, *package, "--output"],
            ["receipt", *network, *package, "--output"],
            ["follow", *network, "--core", "0", "--cursor"],
            [
                "network",
                "authority",
                *network,
                *cluster.get_plan_arguments(),
                "--once",
                "--records",
            ],
            [*submit, "--receipt"],
            [*submit, "--receipt", "unused.receipt", "--journal"],
        ):
            check_refusal(load, [*arguments, str(target)], Path(target))
    path = load.builders.files.write_file(b"the only copy of a block")
    arguments = ["submit", *network, "--key", "builder.key", "--core", "0", "--file", str(path)]
    check_refusal(load, [*arguments, "--receipt", f"{path.parent}/../files/{path.name}"], path)


def write_other_network(load: Load) -> None:
    """Writes the network file of another slot length, as an operator might edit it."""
    network = json.loads(load.cluster.history.network_json)
    network["parameters"]["slot_ms"] *= 2
    (load.cluster.directory / "other-network.json").write_text(json.dumps(network))


def misconfigure_validator(load: Load) -> None:
    node, other = load.cluster.nodes[:2]
    config, path = (node.directory / "config.toml").read_text(), node.directory / "wrong.toml"
    write_other_network(load)
    with kill_nodes([node]):
        for text in (
            config.replace("network.json", "other-network.json"),
            config.replace("validator.key", "../builder.key"),
            config.replace("validator.key", "config.toml"),
            config.replace('"data"', '"validator.key"'),
            config.replace(node.address, other.address),
            config.replace("data_directory", "data_dir"),
            config + "[settings]\nlink_mbits = 5\n",
            config + "[settings]\nlink_mbit = 0\n",
            config + '[settings]\npublic_address = "no port"\n',
        ):
            path.write_text(text)
            check_refusal(load, ["node", "--config", str(path)], node.data_directory / "identity")


def misuse_journal_and_cursor(load: Load) -> None:
    """A journal of other work must not yield that work's receipt, nor a cursor skip packages."""
    cluster, files = load.cluster, load.builders.files
    journal, cursor = files.create_path(), files.create_path()
    arguments = ["submit", "--network", "network.json", "--key", "builder.key", "--core", "0"]
    arguments += ["--journal", str(journal), "--receipt", str(files.create_path()), "--file"]
    while not journal.exists():
        cluster.run_command([*arguments, str(files.write_file(load.rng.randbytes(2**21)))], 0)
    check_refusal(load, [*arguments, str(files.write_file(b"another block"))], journal)
    arguments = ["follow", "--cursor", str(cursor), "--network"]
    while not cursor.exists():
        cluster.run_program([cluster.binary], [*arguments, "network.json", "--core", "0"], 3)
    check_refusal(load, [*arguments, "network.json", "--core", "1"], cursor)
    check_refusal(load, [*arguments, "other-network.json", "--core", "0"], cursor)


def delete_files_of_running_validators(load: Load) -> None:
    """One validator at a time, which later restarts and must become complete."""
    node = load.cluster.nodes[-1]
    for names in (["index", "state"], ["sections"], ["logs", "signing", "identity"], [""]):
        for path in (node.data_directory / name for name in names):
            if path.is_dir():
                shutil.rmtree(path, ignore_errors=True)
            else:
                path.unlink(missing_ok=True)
        load.cluster.sleep_slots(5)
        if node.process and node.process.poll() == 1:
            node.process = None
        with kill_nodes([node]):
            pass
        with kill_nodes(load.cluster.nodes[:1]):
            load.check_progress("with a validator whose files were deleted")


def misconfigure_authority(load: Load) -> None:
    """The authority starts with a wrong key, from a cut records file, and from an old one."""
    cluster = load.cluster
    path = cluster.directory / "authority.key.records"
    backup = path.read_bytes()
    cluster.kill_authority()
    arguments = ["network", "authority", "--network", "network.json", "--once", "--key"]
    check_refusal(load, [*arguments, "builder.key", "--desired-state", "desired-state.toml"], path)
    cluster.start_authority()
    wait_for_new_record(load, "after a restart")
    cluster.kill_authority()
    path.write_bytes(backup[:-7])
    check_refusal(
        load, [*arguments, "authority.key", "--desired-state", "desired-state.toml"], path
    )
    path.write_bytes(backup)
    cluster.start_authority()
    wait_for_new_record(load, "from an old records file")


def wait_for_new_record(load: Load, condition: str) -> None:
    end_epoch = load.get_status().get("schedule_end_epoch", 0)
    is_extended = poll_until(lambda: load.get_status().get("schedule_end_epoch", 0) > end_epoch, 30)
    load.record_observation("liveness: the authority extends the schedule", is_extended, condition)


def break_desired_state(load: Load) -> None:
    """Each state lasts for a record. The receipts of later slots must have the same validators."""
    cluster, nodes = load.cluster, load.cluster.nodes
    path = cluster.directory / "desired-state.toml"
    text, entries = path.read_text(), [node.format_entry() for node in nodes]
    for description, wrong_text in {
        "empty": "",
        "cut": text[: len(text) * 2 // 3],
        "duplicate key": text.replace(entries[1], entries[0]),
        "swapped validators": text.replace(entries[0] + entries[1], entries[1] + entries[0]),
        "three validators fewer": text.replace("".join(entries[-3:]), ""),
        "next authority without proof": f'next_authority = "{nodes[0].key}"\n{text}',
    }.items():
        path.write_text(wrong_text)
        wait_for_new_record(load, description)
    path.write_text(text)
    cluster.sleep_slots(3 * load.profile.epoch_slots)
    expected = tuple(bytes.fromhex(node.key[2:]) for node in nodes)
    rosters = find_rosters(load).values()
    load.record_observation(
        "slips: an invalid edit changes no roster", set(rosters) == {expected}, rosters
    )


def find_rosters(load: Load) -> dict[range, tuple[bytes, ...]]:
    """Returns the keys of each record in any receipt so far."""
    history = load.cluster.history
    verifier = Verifier(load.profile, history.network_id, history.network_json)
    works = load.builders.find_certified()
    receipts = [verifier.verify_receipt(bytes.fromhex(work.receipt or "")) for work in works]
    return {record.epochs: record.keys for receipt in receipts for record in receipt.records}


def replace_all_validators_at_once(load: Load) -> None:
    """The operator lists new keys for every index and starts none of them. The authority must
    leave a quorum, and go on once the edit is undone."""
    cluster = load.cluster
    absent_nodes: list[Node] = [cluster.add_node() for _ in cluster.nodes]
    cluster.write_desired_state(absent_nodes)
    cluster.sleep_slots(6 * load.profile.epoch_slots)
    load.check_progress("although no successor was started")
    cluster.write_desired_state(cluster.nodes)
    is_restored = poll_until(
        lambda: load.get_status().get("unreachable_validators") == [], HANDOVER_TIMEOUT_SECS
    )
    load.record_observation("slips: the edit can be undone", is_restored, load.get_status())
