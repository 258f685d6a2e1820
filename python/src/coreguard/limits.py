"""The Gray Paper's limits on work packages and work reports. All are inclusive."""

from .errors import InvalidDataError

MAX_ITEMS = 16
MAX_IMPORTS = 3072
MAX_EXPORTS = 3072
MAX_EXTRINSICS = 128
MAX_DEPENDENCIES = 8
MAX_PACKAGE_SIZE = 200 << 10
MAX_INPUT_SIZE = 13_791_360
MAX_BUNDLE_SIZE = 13_904_950
"""`MAX_INPUT_SIZE` plus the most encoding overhead, as `jam-std-common` bounds it."""
MAX_OUTPUT_SIZE = 48 << 10
MAX_AUTH_GAS = 50_000_000
MAX_REFINE_GAS = 5_000_000_000
MAX_ACCUMULATE_GAS = 10_000_000
IMPORT_SIZE = 4488
"""What one imported segment and its proof count against `MAX_INPUT_SIZE`."""


def check_limit(name: str, value: int, maximum: int, minimum: int = 0) -> None:
    if not minimum <= value <= maximum:
        raise InvalidDataError(f"{name} is {value}, expected {minimum} to {maximum}")
