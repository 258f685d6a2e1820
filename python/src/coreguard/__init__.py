"""A coreguard client that speaks JAMNP-S: submit data, verify receipts, fetch proven segments."""

from .bundle import Bundle
from .client import Client
from .crypto import load_key
from .cursor import Cursor
from .description import Description
from .errors import (
    BusyError,
    ClockError,
    CoreguardError,
    ExpiredCursorError,
    ExpiredError,
    IncompleteListingError,
    InvalidDataError,
    OutcomeUnknownError,
    Reason,
    RefusedError,
    RejectedError,
    ReportMismatchError,
    UnavailableError,
    UnconfirmedReceiptError,
)
from .follower import Follower
from .journal import Journal
from .listing import ListedPackage
from .merkle import SEGMENT_SIZE, Segment
from .network import Network
from .package import MAX_FILE_SIZE, Import, Package, Program, build_package
from .receipt import Certificate, Guarantee, Receipt, verify_receipt
from .refine import Refinement
from .report import Report, WorkError

__all__ = [
    "MAX_FILE_SIZE",
    "SEGMENT_SIZE",
    "Bundle",
    "BusyError",
    "Certificate",
    "Client",
    "ClockError",
    "CoreguardError",
    "Cursor",
    "Description",
    "ExpiredCursorError",
    "ExpiredError",
    "Follower",
    "Guarantee",
    "Import",
    "IncompleteListingError",
    "InvalidDataError",
    "Journal",
    "ListedPackage",
    "Network",
    "OutcomeUnknownError",
    "Package",
    "Program",
    "Reason",
    "Receipt",
    "Refinement",
    "RefusedError",
    "RejectedError",
    "Report",
    "ReportMismatchError",
    "Segment",
    "UnavailableError",
    "UnconfirmedReceiptError",
    "WorkError",
    "build_package",
    "load_key",
    "verify_receipt",
]
