"""`follow --cursor` replaces a symbolic link whose target does not exist yet, so the cursor never
reaches its volume. In the control the target exists and is empty.
"""

from support import BINARY, IS_CONTROL, require, wait_until


def test_dangling_link_loses_cursor(cluster):
    cluster.start(slot_ms=500)
    link, target = cluster.directory / "cursor", cluster.directory / "volume/cursor"
    output_path = cluster.directory / "follow.log"
    target.parent.mkdir()
    if IS_CONTROL:
        target.touch()

    def start_follower():
        """Creates the link again, as each start of a container or each deployment does."""
        link.unlink(missing_ok=True)
        link.symlink_to(target)
        arguments = ["--network", "network.json", "--core", 0, "--json", "--cursor", link]
        process = cluster.spawn_process([BINARY, "follow", *arguments], output_path)
        cluster.sleep_slots(4)
        return process

    def submit_package():
        return cluster.submit_file(cluster.create_file(100)).fields["package_hash"]

    def wait_until_printed(package_hash):
        return wait_until(lambda: package_hash in output_path.read_text(), 10)

    follower = start_follower()
    if follower.poll() == 1:
        print(f"follow refuses the link: {output_path.read_text().strip()}")
        return
    package_hash = submit_package()
    require(wait_until_printed(package_hash), "the first package was not printed")
    cluster.sleep_slots(4)
    follower.terminate()
    follower.wait(10)
    print(f"the link is kept: {link.is_symlink()}; its target exists: {target.exists()}")
    start_follower()
    require(wait_until_printed(submit_package()), "the second package was not printed")
    line_count = output_path.read_text().count(package_hash)
    assert line_count <= 1, f"lines for the first package: {line_count}"
