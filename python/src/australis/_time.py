"""Conversions of timestamps. Internally a timestamp is an integer of nanoseconds since the Unix epoch."""

import re
from datetime import datetime

import numpy as np
import pandas as pd

from australis._errors import AustralisError

BEGINNING = -(2**63)
END = 2**63 - 1
# 1800-01-01, the earliest time that a row can have.
MIN_ROW_TIME = -5_364_662_400 * 10**9

# In other text, pandas guesses the order of the fields, drops or inverts the zone, or truncates the fraction.
_ISO_8601_PATTERN = re.compile(
    r"(\d{8}|\d{4}([-/]\d\d?){0,2})([T ]\d\d?(:?\d\d(:?\d\d(\.\d{1,9}0*)?)?)? ?(Z|[+-]\d\d?(:?\d\d)?)?)?"
)
_UTC_SUFFIX_PATTERN = re.compile(r" ?(UTC|GMT)$")

TimeLike = str | datetime | np.datetime64


def convert_to_nanoseconds(time: TimeLike | None, default: int) -> int:
    """Return `time` in nanoseconds, or `default` if it is None. A time without a zone is UTC."""
    if time is None:
        return default
    try:
        if not isinstance(time, TimeLike) or pd.isna(time):
            raise ValueError("expected ISO 8601 text or a datetime")
        if not isinstance(time, str):
            return pd.Timestamp(time).value
        return (pd.Timestamp.now("UTC") if time == "now" else pd.Timestamp(normalize_time_text(time))).value
    except (ValueError, OverflowError) as error:
        raise AustralisError("invalid", f"{time!r} is not a timestamp: {error}") from error


def normalize_time_text(text: str) -> str:
    """Return `text` in a form that pandas parses exactly, or raise `ValueError`."""
    if _ISO_8601_PATTERN.fullmatch(text):
        # pandas 2 refuses subclasses of str, such as the scalars of a NumPy array.
        return str(text)
    normalized = _UTC_SUFFIX_PATTERN.sub("Z", text.strip()).replace(",", ".")
    if not _ISO_8601_PATTERN.fullmatch(normalized):
        raise ValueError(f"expected ISO 8601 with at most 9 fractional digits and a numeric zone, not {text!r}")
    return normalized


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
