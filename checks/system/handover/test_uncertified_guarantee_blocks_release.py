"""Two guarantors distribute a guarantee to all validators and shards to two, and then crash. One of
them stays down. Another validator is replaced, and never may stop, although its successor has
all its shards. In the control both guarantors return.
"""

from support.uncertified_guarantee import check_release


def test_uncertified_guarantee_blocks_release(cluster):
    check_release(cluster, is_lying=False)
