"""An S3 server answers a range that covers a whole object with 200 and that object.

HTTP permits that, and several S3-compatible servers do it. The archive must be writable and
readable there. In the control the server answers 206.
"""

import time

from support import IS_CONTROL
from support.stores import start_memory_store


def test_archive_rejects_whole_object_reply(cluster):
    cluster.start()
    start_memory_store(whole_range_status=206 if IS_CONTROL else 200)
    arguments = ["archive", "--core", 0, "--store", "s3://history/test", "--once"]
    for name, options in [("first", []), ("second", ["--verify"])]:
        cluster.publish_file(name).require_success()
        time.sleep(4)
        result = cluster.run_client(*arguments, *options)
        assert result.status == 0, f"the {name} run failed: {result.last_error}"
