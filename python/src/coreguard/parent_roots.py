"""Finds the segments roots of packages that are imported by hash, for the builder's check."""

from collections.abc import Collection
from contextlib import aclosing, suppress

from .bundle import fetch_cached_bundle
from .errors import CoreguardError, UnavailableError
from .expired_roots import fetch_expired_root
from .hedging import run_hedged
from .lookup import request_guarantees
from .package import PUBLISH_CODE_HASH
from .peers import Peers
from .receipt import Guarantee
from .refutation import check_bundle_reproduces
from .search import find_guarantee


class ParentRoots:
    """With `should_refine`, it refines a parent that too few validators hold to confirm it."""

    def __init__(self, peers: Peers, *, should_refine: bool) -> None:
        self._peers = peers
        self._should_refine = should_refine
        self._refined_roots: dict[bytes, bytes | None] = {}

    async def fetch_mappings(self, hashes: Collection[bytes]) -> dict[bytes, bytes]:
        async def fetch_mapping(package_hash: bytes) -> tuple[bytes, bytes]:
            return package_hash, await self._fetch_root(package_hash)

        return dict(await run_hedged(list(hashes), fetch_mapping, len(hashes)))

    async def _fetch_root(self, package_hash: bytes) -> bytes:
        try:
            return (await find_guarantee(self._peers, package_hash)).report.segments_root
        except UnavailableError:
            with suppress(UnavailableError):
                return await fetch_expired_root(self._peers, package_hash)
            if self._should_refine and package_hash not in self._refined_roots:
                self._refined_roots[package_hash] = await self._refine_root(package_hash)
            if root := self._refined_roots.get(package_hash):
                return root
            raise

    async def _refine_root(self, package_hash: bytes) -> bytes | None:
        """Any two guarantors can invent a report, so only one that refine reproduces counts."""
        peers, tried_hashes = self._peers, set()
        replies = peers.poll_validators(
            await peers.fetch_current_validators(),
            lambda connection, _: request_guarantees(peers, connection, package_hash),
        )
        async with aclosing(replies):
            async for guarantees in replies:
                for guarantee in guarantees:
                    if guarantee.report.hash not in tried_hashes:
                        tried_hashes.add(guarantee.report.hash)
                        with suppress(CoreguardError):
                            if await self._is_correct(guarantee):
                                return guarantee.report.segments_root
        return None

    async def _is_correct(self, guarantee: Guarantee) -> bool:
        peers, report = self._peers, guarantee.report
        if any(each.code_hash != PUBLISH_CODE_HASH for each in report.digests):
            return False
        if not await check_bundle_reproduces(
            peers, report, await fetch_cached_bundle(peers, guarantee)
        ):
            return False
        # Refine takes the mappings from `report`, so it would reproduce a false one.
        for package_hash, root in report.mappings:
            if await self.fetch_mappings([package_hash]) != {package_hash: root}:
                return False
        return True
