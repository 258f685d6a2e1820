"""The exceptions of this package, and the reasons for which a validator refuses a request."""

from enum import IntEnum
from typing import TYPE_CHECKING

if TYPE_CHECKING:
    from .cursor import Cursor
    from .listing import ListedPackage
    from .receipt import Receipt
    from .report import Report


class Reason(IntEnum):
    """The low byte of a refusal's error code."""

    CANCELLED = 0
    MALFORMED = 1
    OVERSIZE = 2
    UNSUPPORTED = 3
    FORBIDDEN = 4
    WRONG_NETWORK = 5
    UNAUTHORIZED = 6
    WRONG_CORE = 7
    NOT_ASSIGNED = 8
    STALE_ANCHOR = 9
    FUTURE_ANCHOR = 10
    UNKNOWN_CODE = 11
    BAD_EXTRINSIC = 12
    UNKNOWN_ROOT = 13
    INDEX_OUT_OF_RANGE = 14
    EXPIRED = 15
    BAD_MAPPINGS = 16
    BAD_IMPORT_PROOF = 17
    IMPORTS_UNAVAILABLE = 18
    DISPUTED = 19
    CONFLICTING_REPORT = 20
    ANCHORED_BEFORE_START = 21
    SYNCING = 22
    UNKNOWN_EPOCH = 23
    RATE_LIMITED = 24
    OVERLOADED = 25
    LOCAL_FAILURE = 26
    NO_COSIGNER = 27
    NO_QUORUM = 28
    BAD_GUARANTEE = 29
    BAD_SHARD = 30
    NOT_FOUND = 31
    NOT_SYNCED = 32
    TIMEOUT = 33
    DISK_FULL = 39


_PERMANENT_REASONS = frozenset({1, 2, 5, 6, 7, 9, 11, 12, 14, 15, 17, 19})


class CoreguardError(Exception):
    """The base class of every exception that a file or a validator can cause."""


class InvalidDataError(CoreguardError):
    """Bytes do not decode, or a signature or proof in them does not verify."""


class UnavailableError(CoreguardError):
    """No verified answer arrived."""


class BusyError(UnavailableError):
    """Validators that may hold the data kept refusing the read as overloaded. Retry later."""


class UnconfirmedReceiptError(UnavailableError):
    """Only a receipt's own records name its validators, so a retired key may have forged it."""


class IncompleteListingError(UnavailableError):
    """Not every validator of the last known record confirms that the schedule has ended."""

    def __init__(self, packages: "list[ListedPackage]", cause: CoreguardError) -> None:
        self.packages = packages
        """What those validators list, oldest first. If they were replaced, more may exist."""
        super().__init__(f"the listing of {len(packages)} packages may be incomplete: {cause}")


class RefusedError(CoreguardError):
    """A validator refused a request. `reason` is a plain `int` if this version lacks it."""

    def __init__(self, reason: int, retry_ms: int) -> None:
        self.reason = Reason(reason) if reason in list(Reason) else reason
        self.retry_ms = retry_ms
        super().__init__(f"refused with {self.reason!r}, retry_ms={retry_ms}")

    @property
    def is_permanent(self) -> bool:
        """Whether every honest validator would repeat the refusal."""
        return self.reason in _PERMANENT_REASONS


class ClockError(CoreguardError):
    """The local clock is `offset_ms` ahead of two validators' clocks; negative if it is behind."""

    def __init__(self, offset_ms: int) -> None:
        self.offset_ms = offset_ms
        direction = "ahead of" if offset_ms > 0 else "behind"
        super().__init__(f"the local clock is {abs(offset_ms)} ms {direction} the validators'")


class RejectedError(RefusedError):
    """The client has verified that a package is not guaranteed and cannot be."""

    def __init__(self, reason: Reason, detail: str) -> None:
        super().__init__(reason, 0)
        self.args = (f"the package is rejected with {reason!r}: {detail}",)


class ExpiredError(CoreguardError):
    """A package has no receipt and never gets one, so its data may be anchored again."""

    def __init__(self, package_hash: bytes, cause: CoreguardError | None) -> None:
        self.cause = cause
        """The most specific obstacle, or `None` if this call sent nothing."""
        suffix = f": {cause}" if cause else ""
        super().__init__(f"package 0x{package_hash.hex()} expired without a receipt{suffix}")


class OutcomeUnknownError(UnavailableError):
    """A package may be certified, now or later. Submit the same bytes again."""

    def __init__(self, package_hash: bytes, cause: CoreguardError) -> None:
        self.cause = cause
        """The most specific obstacle, such as a `RefusedError` or a `ClockError`."""
        super().__init__(f"the outcome of package 0x{package_hash.hex()} is unknown: {cause}")


class ReportMismatchError(CoreguardError):
    """Two guarantors had a false report certified. Submit the work again to another group."""

    def __init__(self, receipt: "Receipt", expected_report: "Report | None") -> None:
        self.receipt = receipt
        """The evidence, for `coreguard audit --receipt`."""
        self.expected_report = expected_report
        """`None` if an import is neither available nor proven in the certified bundle."""
        report, signers = receipt.report, [index for index, _ in receipt.guarantee.signatures]
        super().__init__(
            f"validators {signers} signed report 0x{report.hash.hex()} for package "
            f"0x{report.package_hash.hex()}, expected "
            + (f"0x{expected_report.hash.hex()}" if expected_report else "none: an import is false")
        )


class ExpiredCursorError(CoreguardError):
    """Packages that a follower has not returned may have left retention."""

    def __init__(self, slot: int, next_cursor: "Cursor | None" = None) -> None:
        self.next_cursor = next_cursor
        """If only unconfirmed reports have expired, the cursor that continues without them."""
        advice = "start with a new cursor" if next_cursor is None else "continue from next_cursor"
        super().__init__(
            f"the cursor is at slot {slot}, which is no longer retained; to accept that, {advice}"
        )
