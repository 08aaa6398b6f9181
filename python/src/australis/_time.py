"""Conversions of timestamps. Internally a timestamp is an integer of nanoseconds since the Unix epoch."""

import re
from datetime import datetime

import numpy as np
import pandas as pd

from australis._errors import AustralisError

BEGINNING = -(2**63)
END = 2**63 - 1

# pandas also parses dates such as 01/02/2027, and guesses the order of their fields.
_YEAR_FIRST_PATTERN = re.compile(r"\s*(\d{4}(?!\d)|\d{8}|now$)")
# pandas inverts the offset of UTC+3, and ignores that of UTC +3.
_NAMED_ZONE_OFFSET_PATTERN = re.compile(r"(UTC|GMT)\s*[+-][0:]*[1-9]")

TimeLike = str | datetime | np.datetime64


def convert_to_nanoseconds(time: TimeLike | None, default: int) -> int:
    """Return `time` in nanoseconds, or `default` if it is None. A time without a zone is UTC."""
    if time is None:
        return default
    is_ambiguous = isinstance(time, str) and (
        not _YEAR_FIRST_PATTERN.match(time) or _NAMED_ZONE_OFFSET_PATTERN.search(time) is not None
    )
    if is_ambiguous or not isinstance(time, TimeLike) or pd.isna(timestamp := pd.Timestamp(time)):
        raise AustralisError("invalid", f"{time!r} is not a timestamp; expected ISO 8601 text or a datetime")
    return timestamp.value


def create_timestamp(nanoseconds: int) -> pd.Timestamp | None:
    """Return a UTC timestamp, or None for `BEGINNING` and `END`."""
    return None if nanoseconds in (BEGINNING, END) else pd.Timestamp(nanoseconds, tz="UTC")


def format_time(nanoseconds: int) -> str | None:
    """Return ISO 8601 text, or None for `BEGINNING` and `END`."""
    timestamp = create_timestamp(nanoseconds)
    return None if timestamp is None else timestamp.isoformat()


def parse_times(texts: list[str | None]) -> pd.DatetimeIndex:
    """Parse the UTC timestamps that a node writes. None becomes NaT."""
    values = np.array([text and text.removesuffix("Z") for text in texts], dtype="datetime64[ns]")
    return pd.DatetimeIndex(values, tz="UTC")
