"""Upgraded successors restart once more before the last two validators are up. They then never assure
an earlier package again. In the control they do not restart.
"""

import pytest

from support import IS_CONTROL
from support.upgraded_successors import check_upgrade


@pytest.mark.parametrize("release", ["5c6e8ca", "7ca1b54f"])
def test_restart_after_upgrade_blocks_successors(cluster, release):
    # 5c6e8ca keeps no record of a finished handover, so the changelog asks for this setting.
    is_unrecorded = release == "5c6e8ca"
    check_upgrade(
        cluster, release, is_restarted=not IS_CONTROL, sets_lost_predecessor=is_unrecorded
    )
