"""Proofs of segments against a segments root, and of shards against an erasure root."""

from collections.abc import Sequence
from dataclasses import dataclass, field
from functools import lru_cache
from hashlib import blake2b

from .codec import Reader, decode_exact, encode_list, split_chunks
from .crypto import compute_hash
from .errors import InvalidDataError

SEGMENT_SIZE = 4104
SEGMENTS_PER_PAGE = 64
MAX_PROOF_LENGTH = 12
_ZERO_HASH = bytes(32)


@dataclass(frozen=True)
class Segment:
    """An exported segment and its import proof, which runs from the root to the leaf."""

    index: int
    data: bytes = field(repr=False)
    proof: tuple[bytes, ...] = field(repr=False)

    def verify(self, segments_root: bytes, export_count: int) -> None:
        """Raises `InvalidDataError` unless this is export `index` of `segments_root`."""
        leaf_count = _get_padded_count(export_count)
        root = _compute_root_from_path(_hash_leaf(self.data), self.index, leaf_count, self.proof)
        if root != segments_root:
            raise InvalidDataError(f"segment {self.index} is not in root 0x{segments_root.hex()}")


def compute_segments_root(segments: Sequence[bytes]) -> bytes:
    """Returns the root of the constant-depth tree over `segments`."""
    leaves = [_hash_leaf(segment) for segment in segments]
    return _build_levels(leaves, _get_padded_count(len(leaves)))[0][0]


def split_segments(data: bytes) -> list[bytes]:
    """Splits `data` into segments, and pads the last with zeros."""
    return [chunk.ljust(SEGMENT_SIZE, b"\0") for chunk in split_chunks(data, SEGMENT_SIZE)]


def build_proof_pages(segments: Sequence[bytes]) -> tuple[bytes, list[bytes]]:
    """Returns the segments root and the proof pages of `segments`."""
    leaves = [_hash_leaf(segment) for segment in segments]
    padded_count = _get_padded_count(len(leaves))
    [root], *levels = _build_levels(leaves, padded_count)
    path_levels = [level for level in levels if len(level) * SEGMENTS_PER_PAGE <= padded_count]
    pages = []
    for start in range(0, len(leaves), SEGMENTS_PER_PAGE):
        path = (level[start * len(level) // padded_count ^ 1] for level in path_levels)
        page = encode_list(path) + encode_list(leaves[start : start + SEGMENTS_PER_PAGE])
        pages.append(page.ljust(SEGMENT_SIZE, b"\0"))
    return root, pages


def compute_tree_root(leaves: bytes, leaf_size: int) -> bytes:
    """Returns the root of the well-balanced tree over the concatenated, unhashed `leaves`."""
    if not leaves:
        return _ZERO_HASH
    # A package has up to 3.2 million nodes, so this loop inlines `_hash_node`.
    copy_hasher = blake2b(b"node", digest_size=32).copy
    nodes = split_chunks(leaves, leaf_size)
    for left, right in _list_children(len(nodes)):
        hasher = copy_hasher()
        hasher.update(nodes[left] + nodes[right])
        nodes.append(hasher.digest())
    return nodes[-1]


def decode_proof_page(page: bytes, export_count: int) -> list[tuple[bytes, ...]]:
    """Returns the unverified import proofs of the segments that `page` covers, in order."""
    reader = Reader(page)
    page_path, leaves = reader.read_hashes(), reader.read_hashes()
    leaf_count = min(SEGMENTS_PER_PAGE, _get_padded_count(export_count))
    levels = _build_levels(leaves[:leaf_count], leaf_count)[1:]
    return [
        page_path + tuple(level[index * len(level) // leaf_count ^ 1] for level in levels)
        for index in range(leaf_count)
    ]


def get_segment_shard_count(export_count: int) -> int:
    """Returns the number of segment shards per validator: exports plus proof pages."""
    return export_count + -(-export_count // SEGMENTS_PER_PAGE)


def compute_root_from_bundle_shard(
    shard: bytes, justification: bytes, shard_index: int, shard_count: int
) -> bytes:
    """Returns the erasure root that a CE 138 reply implies."""

    def read_root(reader: Reader) -> bytes:
        path = _read_path(reader, shard_index, shard_count, (1, 64))
        leaf = compute_hash(shard) + _read_node(reader, 0, 32)
        return _compute_root_from_path(leaf, shard_index, shard_count, path)

    return decode_exact(justification, read_root)


def compute_root_from_segment_shard(
    shard: bytes,
    justification: bytes,
    shard_index: int,
    shard_count: int,
    segment_index: int,
    export_count: int,
) -> bytes:
    """Returns the erasure root that one segment shard of a CE 140 reply implies."""
    leaf_count = get_segment_shard_count(export_count)

    def read_root(reader: Reader) -> bytes:
        path = _read_path(reader, shard_index, shard_count, (1, 64))
        bundle_shard_hash = _read_node(reader, 0, 32)
        segment_path = _read_path(reader, segment_index, leaf_count, (2, len(shard)))
        segment_root = _compute_root_from_path(shard, segment_index, leaf_count, segment_path)
        leaf = bundle_shard_hash + segment_root
        return _compute_root_from_path(leaf, shard_index, shard_count, path)

    return decode_exact(justification, read_root)


def _get_padded_count(leaf_count: int) -> int:
    return 1 << max(0, leaf_count - 1).bit_length()


def _hash_leaf(segment: bytes) -> bytes:
    return compute_hash(b"leaf" + segment)


def _hash_node(left: bytes, right: bytes) -> bytes:
    return compute_hash(b"node" + left + right)


def _build_levels(leaves: Sequence[bytes], padded_count: int) -> list[list[bytes]]:
    """Returns the levels of a constant-depth tree, root first."""
    levels = [[*leaves] + [_ZERO_HASH] * (padded_count - len(leaves))]
    while len(level := levels[0]) > 1:
        levels.insert(0, list(map(_hash_node, level[::2], level[1::2])))
    return levels


@lru_cache(maxsize=8)
def _list_children(leaf_count: int) -> list[tuple[int, int]]:
    """Returns the child indices of each inner node in post-order, numbered after the leaves."""
    children: list[tuple[int, int]] = []

    def add_subtree(start: int, end: int) -> int:
        if end - start == 1:
            return start
        middle = (start + end + 1) // 2
        children.append((add_subtree(start, middle), add_subtree(middle, end)))
        return leaf_count + len(children) - 1

    add_subtree(0, leaf_count)
    return children


def _get_siblings(index: int, leaf_count: int) -> list[tuple[bool, int]]:
    """Returns `(is_left, leaf_count)` of each sibling on the path from the root to `index`."""
    if index not in range(leaf_count):
        raise InvalidDataError(f"leaf index {index} is outside a tree of {leaf_count}")
    siblings = []
    while leaf_count > 1:
        left_count = (leaf_count + 1) // 2
        if index < left_count:
            siblings.append((False, leaf_count - left_count))
            leaf_count = left_count
        else:
            siblings.append((True, left_count))
            index, leaf_count = index - left_count, leaf_count - left_count
    return siblings


def _compute_root_from_path(
    node: bytes, index: int, leaf_count: int, path: Sequence[bytes]
) -> bytes:
    siblings = _get_siblings(index, leaf_count)
    if len(path) != len(siblings):
        raise InvalidDataError(f"proof has {len(path)} hashes, expected {len(siblings)}")
    for (is_left, _), sibling in zip(reversed(siblings), reversed(path), strict=True):
        node = _hash_node(sibling, node) if is_left else _hash_node(node, sibling)
    return node


def _read_node(reader: Reader, expected_tag: int, size: int) -> bytes:
    if (tag := reader.read_int(1)) != expected_tag:
        raise InvalidDataError(f"justification has discriminator {tag}, expected {expected_tag}")
    return reader.read_bytes(size)


def _read_path(
    reader: Reader, index: int, leaf_count: int, leaf_tag_and_size: tuple[int, int]
) -> list[bytes]:
    """Reads a path in which a sibling that is a single leaf appears unhashed."""
    return [
        _read_node(reader, *(leaf_tag_and_size if sibling_count == 1 else (0, 32)))
        for _, sibling_count in _get_siblings(index, leaf_count)
    ]
