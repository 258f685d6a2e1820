"""A coreguard client that speaks JAMNP-S: submit data, verify receipts, fetch proven segments."""

from .client import Client
from .crypto import load_key
from .errors import (
    BusyError,
    ClockError,
    CoreguardError,
    ExpiredError,
    InvalidDataError,
    OutcomeUnknownError,
    Reason,
    RefusedError,
    RejectedError,
    UnavailableError,
)
from .journal import Journal
from .merkle import SEGMENT_SIZE, Segment
from .network import Network
from .package import MAX_FILE_SIZE, Package, build_package
from .receipt import Certificate, Guarantee, Receipt, verify_receipt
from .report import Report, WorkError

__all__ = [
    "MAX_FILE_SIZE",
    "SEGMENT_SIZE",
    "BusyError",
    "Certificate",
    "Client",
    "ClockError",
    "CoreguardError",
    "ExpiredError",
    "Guarantee",
    "InvalidDataError",
    "Journal",
    "Network",
    "OutcomeUnknownError",
    "Package",
    "Reason",
    "Receipt",
    "RefusedError",
    "RejectedError",
    "Report",
    "Segment",
    "UnavailableError",
    "WorkError",
    "build_package",
    "load_key",
    "verify_receipt",
]
