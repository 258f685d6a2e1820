"""Scripts that cut the power of validators' disks, and tear their floor files."""

import random
import subprocess
from pathlib import Path

from ..cluster import Cluster, Node, start_nodes
from ..namespaces import create_image, mount_image, mount_tmpfs, unmount_directory
from .clocks import COMMON_ERROR_SECS, set_clocks
from .links import publish_medium_files, read_without_third, read_works
from .load import Load
from .outages import kill_nodes

IMAGE_LEN = 1 << 30
POWER_LOSS_COUNT = 6
RECENT_WORK_COUNT = 24
# A frame's salt, body length and checksum.
FRAME_HEADER_LEN = 20


def get_image_path(node: Node) -> Path:
    return node.cluster.directory / "images" / node.name


def mount_disks(cluster: Cluster) -> None:
    """Each data directory is a file system on a loop device, whose image is in memory."""
    mount_tmpfs(cluster.directory / "images", 2 * len(cluster.nodes) * IMAGE_LEN)
    cluster.exit_stack.callback(unmount_directory, cluster.directory / "images")
    for node in cluster.nodes:
        create_image(get_image_path(node), IMAGE_LEN)
        mount_image(get_image_path(node), node.data_directory)
        (node.data_directory / "lost+found").rmdir()
        cluster.exit_stack.callback(unmount_directory, node.data_directory)


def drop_unsynced_writes(node: Node) -> bool:
    """Remounts what the device held, without the page cache. Returns whether a file that was not
    synced has lost its content, which shows that the fault works."""
    image, marker = get_image_path(node), node.data_directory / "unsynced"
    snapshot, modification_time = image.with_suffix(".snapshot"), None
    marker.write_text("unsynced")
    while modification_time != (modification_time := image.stat().st_mtime_ns):
        subprocess.run(["cp", "--sparse=always", image, snapshot], check=True)
    unmount_directory(node.data_directory)
    snapshot.replace(image)
    mount_image(image, node.data_directory)
    is_lost = not marker.exists() or not marker.read_bytes()
    marker.unlink(missing_ok=True)
    return is_lost


def cut_power(load: Load) -> None:
    """After a power loss of all, a third stay down while the latest receipts are read."""
    cluster, rng, lost_count = load.cluster, load.create_rng(), 0
    with publish_medium_files(load):
        for index in range(POWER_LOSS_COUNT):
            cluster.sleep_slots(rng.uniform(2, 6))
            nodes = rng.sample(cluster.nodes, len(cluster.nodes) if index % 2 else 2)
            for node in nodes:
                node.stop()
            lost_count += sum(map(drop_unsynced_writes, nodes))
            start_nodes(nodes[load.profile.core_count :])
            read_works(load, load.builders.find_certified()[-RECENT_WORK_COUNT:])
            start_nodes(nodes[: load.profile.core_count])
            load.check_progress("after a power loss")
    load.trace.figures["power losses that dropped an unsynced file"] = lost_count
    load.record_observation("control: a power loss drops unsynced data", lost_count > 0, "")
    read_without_third(load)


def split_frames(content: bytes) -> list[bytes]:
    frames: list[bytes] = []
    while content.strip(b"\0"):
        frame_len = FRAME_HEADER_LEN + int.from_bytes(content[8:12], "big")
        frames.append(content[:frame_len])
        content = content[frame_len:]
    return frames


def tear_append(content: bytes, rng: random.Random) -> bytes:
    """Adds the start or the end of a frame, as an interrupted append does."""
    frames = split_frames(content)
    offset = rng.randrange(1, len(frames[0]))
    torn_frame = rng.choice([frames[0][:offset], bytes(offset) + frames[0][offset:]])
    return b"".join(frames) + torn_frame + bytes(rng.choice([0, 4_096]))


def destroy_frames(content: bytes, rng: random.Random) -> bytes:
    offset = rng.randrange(len(content.rstrip(b"\0")))
    noise = rng.randbytes(len(content))
    return rng.choice([b"", content[:offset], content[:offset] + noise, noise, bytes(len(content))])


def tear_floor_files(load: Load) -> None:
    """The wall clocks are behind the network's time, so only the floor files keep the slot count.
    All get a torn append, and a third also lose earlier frames."""
    cluster, rng, nodes = load.cluster, load.create_rng(), load.cluster.nodes
    set_clocks(nodes, COMMON_ERROR_SECS)
    cluster.sleep_slots(6)
    load.check_progress("while all clocks are ahead")
    set_clocks(nodes, 0)
    for _ in range(5):
        cluster.sleep_slots(rng.uniform(2, 8))
        previous_slot = max(work.result["anchor_slot"] for work in load.builders.find_certified())
        with kill_nodes(nodes):
            for index, node in enumerate(rng.sample(nodes, len(nodes))):
                [path] = (node.data_directory / "state").glob("*floor")
                damage = destroy_frames if index < load.profile.core_count else tear_append
                path.write_bytes(damage(path.read_bytes(), rng))
        work = load.builders.publish_file(rng, kill_share=0)
        is_later = bool(work.result) and work.result["anchor_slot"] > previous_slot
        evidence = f"after anchor {previous_slot}: {work.result}"
        load.record_observation("P1 no slot repeats after torn floor files", is_later, evidence)
