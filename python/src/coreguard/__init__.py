"""A coreguard client that speaks JAMNP-S: submit data, verify receipts, fetch proven segments."""

from .client import Client
from .crypto import load_key
from .errors import CoreguardError, InvalidDataError, Reason, RefusedError, UnavailableError
from .merkle import SEGMENT_SIZE, Segment
from .network import Network
from .package import MAX_FILE_SIZE, Package, build_package
from .receipt import Certificate, Guarantee, Receipt, Report, verify_receipt

__all__ = [
    "MAX_FILE_SIZE",
    "SEGMENT_SIZE",
    "Certificate",
    "Client",
    "CoreguardError",
    "Guarantee",
    "InvalidDataError",
    "Network",
    "Package",
    "Reason",
    "Receipt",
    "RefusedError",
    "Report",
    "Segment",
    "UnavailableError",
    "build_package",
    "load_key",
    "verify_receipt",
]
