"""The Gray Paper's trees: of constant depth over segments, and well-balanced over shards."""

from .wire import SEGMENT_LEN, compute_hash, encode_list

SEGMENTS_PER_PAGE = 64
ZERO_HASH = bytes(32)


def split_segments(content: bytes) -> list[bytes]:
    """Returns the exports of the `publish` program for a file."""
    offsets = range(0, len(content), SEGMENT_LEN)
    return [content[offset : offset + SEGMENT_LEN].ljust(SEGMENT_LEN, b"\0") for offset in offsets]


def build_tree(segments: list[bytes]) -> list[list[bytes]]:
    """Returns the levels of the constant-depth Merkle tree, leaves first."""
    leaf_count = 1 << max(len(segments) - 1, 0).bit_length()
    level = [compute_hash(b"leaf", segment) for segment in segments]
    levels = [level + [ZERO_HASH] * (leaf_count - len(level))]
    while len(level := levels[-1]) > 1:
        pairs = zip(level[::2], level[1::2], strict=True)
        levels.append([compute_hash(b"node", left, right) for left, right in pairs])
    return levels


def compute_segments_root(segments: list[bytes]) -> bytes:
    return build_tree(segments)[-1][0]


def encode_proof(levels: list[list[bytes]], index: int) -> bytes:
    """Returns the proof of leaf `index` as a bundle holds it: a count, then siblings top down."""
    siblings = [level[(index >> height) ^ 1] for height, level in enumerate(levels[:-1])]
    return encode_list(siblings[::-1])


def build_proof_pages(segments: list[bytes]) -> list[bytes]:
    """Returns one segment for each 64 of `segments`: their subtree's proof, and their hashes."""
    levels, page_height = build_tree(segments), SEGMENTS_PER_PAGE.bit_length() - 1
    leaves, pages = levels[0][: len(segments)], []
    for page_index, start in enumerate(range(0, len(leaves), SEGMENTS_PER_PAGE)):
        page = encode_proof(levels[page_height:], page_index)
        page += encode_list(leaves[start : start + SEGMENTS_PER_PAGE])
        pages.append(page.ljust(SEGMENT_LEN, b"\0"))
    return pages


def compute_node(leaves: list[bytes]) -> bytes:
    """Returns the root of a well-balanced tree, in which a lone leaf is not hashed."""
    if len(leaves) == 1:
        return leaves[0]
    middle = (len(leaves) + 1) // 2
    return compute_hash(b"node", compute_node(leaves[:middle]), compute_node(leaves[middle:]))


def encode_justification(leaves: list[bytes], index: int) -> bytes:
    if len(leaves) == 1:
        return b""
    middle = (len(leaves) + 1) // 2
    halves = [leaves[:middle], leaves[middle:]]
    sibling = compute_node(halves[index < middle])
    path = encode_justification(halves[index >= middle], index % middle)
    return bytes([{32: 0, 64: 1}.get(len(sibling), 2)]) + sibling + path


def split_segment_shards(threshold: int, data: bytes) -> list[bytes]:
    shard_len = SEGMENT_LEN // threshold
    return [data[offset : offset + shard_len] for offset in range(0, len(data), shard_len)]


def compute_segment_shard_root(threshold: int, data: bytes) -> bytes:
    return compute_node(split_segment_shards(threshold, data)) if data else bytes(32)


def compute_shard_leaf(threshold: int, bundle_shard: bytes, segment_shards: bytes) -> bytes:
    """Returns one validator's leaf under the erasure root."""
    return compute_hash(bundle_shard) + compute_segment_shard_root(threshold, segment_shards)
