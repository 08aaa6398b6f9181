"""Assigns rows to alerts for a key with tolerances.

The rules are those of the Java class `AlertMatcher`, and both are tested against `tolerance-cases.json`.
"""

import json
import math
import sqlite3
from decimal import MAX_PREC, Context, Decimal, localcontext
from typing import Any

from australis._schema import JsonObject, QueryDescription, parse_interval
from australis._time import END, convert_to_nanoseconds

RETAINED_ALERT_COUNT = 10_000

# Exceeds the rounding error of _compute_separation, so that the limit is inclusive on every platform.
_SEPARATION_MARGIN_DEGREES = 1e-12

# The context of the calling program may round.
_EXACT_CONTEXT = Context(prec=MAX_PREC)

# `value` is the last coordinate of the first row's first point. `extents` has a list of points for each tolerance.
SCHEMA = """
CREATE TABLE matched_alerts (
    sequence INTEGER PRIMARY KEY, id TEXT, exact_key TEXT, value REAL, latest_time INTEGER, extents TEXT);
CREATE INDEX matched_alerts_by_key ON matched_alerts (exact_key, value);
CREATE INDEX matched_alerts_by_time ON matched_alerts (latest_time);
"""

# One number, or the longitude and latitude of a sky position in degrees, as decimal text.
Point = list[str]


class Matcher:
    """A row joins the oldest alert with all of whose rows it agrees, and otherwise starts an alert that has its id."""

    def __init__(self, database: sqlite3.Connection, query: QueryDescription) -> None:
        self._database = database
        [(self._alert_count,)] = database.execute("SELECT COUNT(*) FROM matched_alerts")
        self._tolerances = query.key_tolerances
        self._limits = [Decimal(tolerance.limit) for tolerance in self._tolerances]
        self._kinds_by_name = {column.name: column.kind for column in query.columns}
        self._exact_columns = [name for name in query.key if all(name not in item.columns for item in self._tolerances)]

    def assign_ids(self, rows: list[JsonObject]) -> list[JsonObject]:
        """Return `rows` with the ids of their alerts, and their own as `row_id`."""
        if not self._tolerances:
            return rows
        with localcontext(_EXACT_CONTEXT):
            return [row | {"id": self._assign_id(row), "row_id": row["id"]} for row in rows]

    def evict_alerts(self, closed_before: int) -> None:
        """Forget surplus alerts whose rows are all before `closed_before`."""
        if self._alert_count > RETAINED_ALERT_COUNT:
            self._alert_count -= self._database.execute(
                """DELETE FROM matched_alerts WHERE sequence IN (
                    SELECT sequence FROM matched_alerts WHERE latest_time < ? ORDER BY latest_time, sequence
                    LIMIT ?)""",
                [closed_before, self._alert_count - RETAINED_ALERT_COUNT],
            ).rowcount

    def _assign_id(self, row: JsonObject) -> str:
        exact_key, points = self._read_key(row["values"])
        time = convert_to_nanoseconds(row["time"], END)
        value = Decimal(points[0][-1])
        candidates = self._database.execute(
            "SELECT sequence, id, extents FROM matched_alerts WHERE exact_key = ? AND value BETWEEN ? AND ?",
            [exact_key, float(value - self._limits[0]), float(value + self._limits[0])],
        )
        for sequence, alert_id, text in sorted(candidates):
            extents = json.loads(text)
            if all(map(_accepts_point, extents, points, self._limits)):
                self._database.execute(
                    "UPDATE matched_alerts SET latest_time = MAX(latest_time, ?), extents = ? WHERE sequence = ?",
                    [time, json.dumps(list(map(_add_point, extents, points))), sequence],
                )
                return str(alert_id)
        self._database.execute(
            "INSERT INTO matched_alerts VALUES (NULL, ?, ?, ?, ?, ?)",
            [row["id"], exact_key, float(value), time, json.dumps([[point] for point in points])],
        )
        self._alert_count += 1
        return str(row["id"])

    def _read_key(self, values: JsonObject) -> tuple[str, list[Point]]:
        """Return the text of the values that must be equal, and a point for each tolerance."""
        exact_columns = self._exact_columns.copy()
        points = []
        for tolerance in self._tolerances:
            point = [_convert_to_decimal(values[name], self._kinds_by_name[name]) for name in tolerance.columns]
            if not all(number.is_finite() for number in point):
                # NULL, NaN and the infinities match only the same values.
                exact_columns += tolerance.columns
                point = [Decimal(0)] * len(point)
            points.append([str(number) for number in point])
        exact_values = {name: _normalize_zero(values[name], self._kinds_by_name[name]) for name in exact_columns}
        return json.dumps(exact_values), points


def _convert_to_decimal(value: Any, kind: str) -> Decimal:
    """Convert a JSON value. Times become nanoseconds, and NULL becomes NaN."""
    if value is None:
        return Decimal("NaN")
    if kind == "TIMESTAMP":
        return Decimal(convert_to_nanoseconds(value, END))
    return Decimal(parse_interval(value).value if kind == "INTERVAL" else str(value))


def _normalize_zero(value: Any, kind: str) -> Any:
    return float(value) + 0.0 if value is not None and kind in ("REAL", "DOUBLE") else value


def _accepts_point(extent: list[Point], point: Point, limit: Decimal) -> bool:
    if len(point) == 1:
        return all(abs(Decimal(point[0]) - Decimal(other[0])) <= limit for other in extent)
    return all(_compute_separation(point, other) <= float(limit) + _SEPARATION_MARGIN_DEGREES for other in extent)


def _add_point(extent: list[Point], point: Point) -> list[Point]:
    """Return the distinct sky positions, or the minimum and maximum number."""
    points = extent if point in extent else [*extent, point]
    if len(point) == 1 and len(points) > 2:
        points.sort(key=lambda other: Decimal(other[0]))
        del points[1]
    return points


def _compute_separation(first: Point, second: Point) -> float:
    """The haversine formula, in degrees."""
    first_longitude, first_latitude, second_longitude, second_latitude = (
        math.radians(float(angle)) for angle in first + second
    )
    haversine = (
        math.sin((first_latitude - second_latitude) / 2) ** 2
        + math.cos(first_latitude) * math.cos(second_latitude) * math.sin((first_longitude - second_longitude) / 2) ** 2
    )
    return math.degrees(2 * math.asin(math.sqrt(min(max(haversine, 0), 1))))
