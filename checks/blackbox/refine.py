"""The report of a `publish` package, as "Check a report" in docs/protocol.md defines it."""

from .erasure import encode_shards
from .merkle import (
    build_proof_pages,
    compute_node,
    compute_segments_root,
    compute_shard_leaf,
    split_segments,
)
from .transposition import CODE_HASH, gather_file
from .wire import SEGMENT_LEN, Decoder, compute_hash, encode_compact, encode_int, encode_list

IMPORT_SPECIFIER_LEN = 32 + 2


def read_context(decoder: Decoder) -> bytes:
    start = decoder.offset
    decoder.read_bytes(5 * 32 + 2 * 4)
    decoder.read_list(decoder.read_hash)
    return decoder.get_bytes_since(start)


def encode_shard_pairs(
    threshold: int, shard_count: int, bundle: bytes, exports: list[bytes]
) -> list[tuple[bytes, bytes]]:
    """Returns the bundle shard and the concatenated segment shards of each shard index."""
    padded_bundle = bundle + bytes(-len(bundle) % (2 * threshold))
    bundle_shards = encode_shards([padded_bundle], threshold, shard_count)
    segment_shards = encode_shards(exports + build_proof_pages(exports), threshold, shard_count)
    return list(zip(bundle_shards, segment_shards, strict=True))


def refine_item(package: Decoder, data: bytes) -> tuple[bytes, list[bytes]]:
    """Reads a work item, and returns its digest and exports. `data` starts with its extrinsics."""
    service_and_code_hash = package.read_bytes(4 + 32)
    package.read_int(8)  # The gas limit, which `publish` cannot reach with the largest input.
    accumulate_gas, export_count = package.read_bytes(8), package.read_int(2)
    payload = package.read_blob()
    import_count = len(package.read_list(lambda: package.read_bytes(IMPORT_SPECIFIER_LEN)))
    lens = package.read_list(lambda: Decoder(package.read_bytes(32 + 4)[32:]).read_int(4))
    file = extrinsics = data[: sum(lens)]
    if service_and_code_hash.endswith(CODE_HASH):
        file = gather_file(payload, extrinsics)
    gas = -(-(len(payload) + sum(lens) + SEGMENT_LEN * (import_count + export_count)) // 8)
    fields = [
        *[service_and_code_hash, compute_hash(payload), accumulate_gas],
        *[b"\0", encode_compact(4), encode_int(len(file), 4)],
        *map(encode_compact, [gas, import_count, len(lens), sum(lens), export_count]),
    ]
    return b"".join(fields), split_segments(file)


def compute_report(
    threshold: int, shard_count: int, package: bytes, data: bytes, mappings: dict[bytes, bytes]
) -> bytes:
    """Returns the encoded report of a package with one item. `data` is the rest of its bundle."""
    decoder = Decoder(package)
    decoder.read_int(4)  # The host of the authorizer's code.
    authorizer_code_hash, context = decoder.read_hash(), read_context(decoder)
    decoder.read_blob()  # The token.
    configuration = decoder.read_blob()
    [(digest, exports)] = decoder.read_list(lambda: refine_item(decoder, data))
    pairs = encode_shard_pairs(threshold, shard_count, package + data, exports)
    erasure_root = compute_node([compute_shard_leaf(threshold, *pair) for pair in pairs])
    fields = [
        *[compute_hash(package), encode_int(len(package) + len(data), 4)],
        *[erasure_root, encode_int(shard_count, 2)],
        *[compute_segments_root(exports), encode_int(len(exports), 2)],
        *[context, encode_compact(Decoder(configuration).read_int(2))],
        compute_hash(authorizer_code_hash, configuration),
        bytes(2),  # The authorizer uses no gas, and has no output.
        encode_list([key + root for key, root in sorted(mappings.items())]),
        encode_list([digest]),
    ]
    return b"".join(fields)
