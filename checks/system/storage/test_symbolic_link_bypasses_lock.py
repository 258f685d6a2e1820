"""Two authorities use one records file, and two followers one cursor, if one of each names the file
through a symbolic link. In the control both name it directly.
"""

from support import BINARY, IS_CONTROL, require, wait_until


def create_alias(cluster, name):
    require(wait_until((cluster.directory / name).exists, 20), f"{name} was not written")
    (cluster.directory / f"{name}.link").symlink_to(name)
    return name if IS_CONTROL else f"{name}.link"


def test_symbolic_link_bypasses_lock(cluster):
    cluster.start(slot_ms=500, epoch_slots=10, rotation_slots=5, horizon_epochs=2)
    arguments = ["--records", create_alias(cluster, "authority.key.records"), "--once"]
    result = cluster.run_client("network", "authority", *arguments, *cluster.get_plan_arguments())
    print(f"second authority: exit {result.status} {result.last_error}")

    command = [BINARY, "follow", "--network", "network.json", "--core", 0, "--json", "--cursor"]
    output_path = cluster.directory / "follow.log"
    cluster.spawn_process([*command, "cursor"], output_path)
    cluster.spawn_process([*command, create_alias(cluster, "cursor")], output_path)
    cluster.sleep_slots(2)
    package_hash = cluster.submit_file(cluster.create_file(100)).fields["package_hash"]
    cluster.sleep_slots(10)
    line_count = output_path.read_text().count(package_hash)
    require(line_count > 0, "no follower printed the package")
    has_bug = result.status == 0 or line_count > 1
    assert not has_bug, (
        f"second authority: exit {result.status}; lines for one package: {line_count}"
    )
