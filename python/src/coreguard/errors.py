"""The exceptions of this package, and the reasons for which a validator refuses a request."""

from enum import IntEnum
from typing import TYPE_CHECKING, Any

if TYPE_CHECKING:
    from ._native import Cursor, LedgerCursor
    from .values import ListedPackage, Receipt, Report


class Reason(IntEnum):
    """The low byte of a refusal's error code."""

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


class CoreguardError(Exception):
    """The base class of every exception that a file or a validator can cause."""

    block_index: int | None = None
    """The block of a `ChainSubmitter` that this exception describes."""

    def __reduce__(self) -> tuple[Any, ...]:
        # The default calls `__init__` with `args`, which has only the message.
        return Exception.__new__, (type(self), *self.args), vars(self)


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

    def __init__(self, message: str, packages: "list[ListedPackage]") -> None:
        super().__init__(message)
        self.packages = packages
        """What those validators list, oldest first. If they were replaced, more may exist."""


class RefusedError(CoreguardError):
    """A validator refused a request. `reason` is a plain `int` if `Reason` lacks it."""

    def __init__(self, message: str, reason: int, retry_ms: int, is_permanent: bool) -> None:
        super().__init__(message)
        self.reason = Reason(reason) if reason in list(Reason) else reason
        self.retry_ms = retry_ms
        self.is_permanent = is_permanent
        """Whether every honest validator would repeat the refusal."""


class RejectedError(RefusedError):
    """The client has verified that a package is not guaranteed and cannot be."""


class ClockError(CoreguardError):
    """The local clock is `offset_ms` ahead of the validators' clocks; negative if it is behind."""

    def __init__(self, message: str, offset_ms: int) -> None:
        super().__init__(message)
        self.offset_ms = offset_ms


class ExpiredError(CoreguardError):
    """A package has no receipt and never gets one, so its data may be anchored again."""

    def __init__(self, message: str, cause: CoreguardError) -> None:
        super().__init__(message)
        self.cause = cause
        """The most specific obstacle."""


class OutcomeUnknownError(UnavailableError):
    """A package may be certified, now or later. Submit the same bytes again."""

    def __init__(self, message: str, cause: Exception) -> None:
        super().__init__(message)
        self.cause = cause
        """The most specific obstacle, such as a `RefusedError`, a `ClockError`, or the exception
        of the earlier block at which a chain has stopped."""


class ProgramFailedError(CoreguardError):
    """A chain has stopped at a block that is certified, but whose program failed."""

    def __init__(self, message: str, receipt: "Receipt") -> None:
        super().__init__(message)
        self.receipt = receipt
        """Its report has the errors. A failed work item exports zeros."""


class ChainStoppedError(Exception):
    """Passes a block's index and exception to `chain.py`. Callers never see it."""


class ReportMismatchError(CoreguardError):
    """Two guarantors had a false report certified. Submit the work again to another group."""

    def __init__(self, message: str, receipt: "Receipt", expected_report: "Report | None") -> None:
        super().__init__(message)
        self.receipt = receipt
        """The evidence, for `coreguard audit --receipt`."""
        self.expected_report = expected_report
        """`None` if the imports were unavailable, and an audit of `receipt` failed instead."""


class ExpiredCursorError(CoreguardError):
    """Packages that a follower has not returned may have left retention."""

    def __init__(self, message: str, next_cursor: "Cursor | LedgerCursor | None") -> None:
        super().__init__(message)
        self.next_cursor = next_cursor
        """A cursor that continues without them, if there is one."""


class LedgerForkError(CoreguardError):
    """The ledger no longer has the history that a follower of the final order has returned."""
