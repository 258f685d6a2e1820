"""Half of the validators are successors that cannot vouch for their predecessors' slots after an upgrade.

Those of 5c6e8ca have no record that their predecessors were released, so no slot closes and `list`
fails. Those that ran this release before the first block hold the history as unclaimed, so it is
never certified. In the control, the successors took over under 7ca1b54f.
"""

import pytest

from support import IS_CONTROL
from support.upgraded_successors import check_upgrade


@pytest.mark.parametrize(("release", "is_rollback"), [("5c6e8ca", False), ("7ca1b54f", True)])
def test_earlier_successors_block_history(cluster, release, is_rollback):
    if IS_CONTROL:
        release, is_rollback = "7ca1b54f", False
    check_upgrade(cluster, release, is_rollback=is_rollback)
