"""Confirms the segments root of a package whose retention has ended (CE 218 and 253)."""

from collections import Counter
from contextlib import aclosing

from .codec import Reader, decode_exact, encode_int, encode_list
from .errors import Reason, RefusedError, UnavailableError
from .hedging import run_hedged
from .limits import MAX_PACKAGE_SIZE
from .lookup import KeyKind, fetch_confirmed_validators
from .network import Validator
from .package import PackageHeader, decode_bundle_header
from .peers import Peers
from .transport import Connection

_MAX_REPLY_SIZE = 2 + 2 * 32
_MAX_PARENT_HOLDER_COUNT = 16


def list_parent_holders(validator_count: int, package_hash: bytes) -> list[int]:
    """Returns the indices that keep a package while a retained report names its hash."""
    count = min(validator_count, _MAX_PARENT_HOLDER_COUNT)
    starts = [index * validator_count // count for index in range(count + 1)]
    order = ((rank + package_hash[31]) % count for rank in range(count))
    return [starts[i] + package_hash[i] % (starts[i + 1] - starts[i]) for i in order]


async def fetch_expired_root(peers: Peers, package_hash: bytes) -> bytes:
    """Returns the root that two thirds of the validators name as the only one that they held.

    Those include an honest holder of every certified report, so no other root was certified.
    An empty reply shows nothing, since a holder may have lost its roots.
    """
    parameters = peers.network.parameters
    validators = await fetch_confirmed_validators(peers)

    async def request_header(connection: Connection, _: Validator) -> PackageHeader:
        request = package_hash + bytes(32)
        [package] = await connection.send_request(247, [request], 1, MAX_PACKAGE_SIZE)
        return decode_bundle_header(peers.network, package, package_hash)

    async def fetch_header(index: int) -> PackageHeader:
        return await peers.query_validator(validators[index], request_header)

    # Any guarantors can repeat the hash, and only the package names its core.
    holders = list_parent_holders(parameters.validator_count, package_hash)
    [header] = await run_hedged(holders, fetch_header)
    key = package_hash + encode_int(header.core, 2) + encode_int(header.anchor_slot, 4)

    async def request_roots(connection: Connection, _: Validator) -> tuple[bytes, ...]:
        request = encode_list([bytes([KeyKind.PACKAGE_HASH]) + key])
        [reply] = await connection.send_request(253, [request], 1, _MAX_REPLY_SIZE)
        lists = decode_exact(reply, lambda reader: reader.read_list(Reader.read_hashes))
        return lists[0] if lists else ()

    counts, required_count = Counter[tuple[bytes, ...]](), parameters.quorum - 1
    async with aclosing(peers.poll_pooled(validators, request_roots, required_count)) as replies:
        async for roots in replies:
            counts[roots] += 1
            if len(roots) == 1 and counts[roots] >= required_count:
                return roots[0]
    raise UnavailableError(f"too few validators confirm a root of package 0x{package_hash.hex()}")


async def has_deleted_exporter(peers: Peers, root: bytes, first_slot: int) -> bool:
    """Returns whether over a third have deleted a package with `root`, of `first_slot` or later."""

    async def request_exporter(connection: Connection, _: Validator) -> bool:
        try:
            [reply] = await connection.send_request(218, [root], 1, 5)
        except RefusedError as error:
            # An earlier release has kept no roots.
            if error.reason == Reason.UNSUPPORTED:
                return False
            raise
        slot = decode_exact(reply, lambda reader: reader.read_option(lambda _: reader.read_int(4)))
        return slot is not None and slot >= first_slot

    parameters, answer_count, holder_count = peers.network.parameters, 0, 0
    validators = await peers.fetch_current_validators()
    async with aclosing(peers.poll_pooled(validators, request_exporter)) as replies:
        async for is_holder in replies:
            answer_count += 1
            holder_count += is_holder
            if holder_count > parameters.max_faulty_count:
                return True
            if answer_count - holder_count >= parameters.quorum - 1:
                break
    if answer_count < parameters.quorum - 1:
        raise UnavailableError(f"too few validators answer whether root 0x{root.hex()} has expired")
    return False
