"""As `test_uncertified_guarantee_blocks_release`, but that guarantor answers, and claims every
shard over CE 232. In the control both guarantors are honest.
"""

from support.uncertified_guarantee import check_release


def test_liar_blocks_release(cluster):
    check_release(cluster, is_lying=True)
