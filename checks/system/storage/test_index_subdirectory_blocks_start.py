"""`lost+found` in `index` prevents the start. In the control it is in the other directories only."""

import signal

from support import IS_CONTROL, wait_until


def test_index_subdirectory_blocks_start(cluster):
    cluster.start(slot_ms=500, rotation_slots=6)
    cluster.publish_file("block").require_success()
    failed_names = []
    names = [".", "sections", "logs", "state"] + ([] if IS_CONTROL else ["index"])
    for node, name in zip(cluster.nodes, names, strict=False):
        node.stop(signal.SIGTERM)
        (node.data_directory / name / "lost+found").mkdir()
        node.start()
        wait_until(lambda: node.is_ready() or node.process.poll() is not None, 15)
        if node.process.poll() is not None:
            print(f"{name}:", node.read_log().splitlines()[-1])
            failed_names.append(name)
    assert not failed_names, f"the validator exits with lost+found in: {failed_names}"
