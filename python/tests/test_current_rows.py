"""Folding the events of a materialized view."""

import pandas as pd

from australis import CurrentRows, Row, Stable, Tentative, Undo, Version


def create_row(time: int, key: float, count: int) -> Row:
    return Row("", pd.Timestamp(time), {"k": key, "n": count})


def list_counts(rows: CurrentRows) -> list[int]:
    return sorted(row.values["n"] for row in rows.list_rows())


def test_undo_restores_earlier_rows() -> None:
    rows = CurrentRows(["k"])
    rows.apply_event(Stable(None, pd.Timestamp(2), [create_row(0, 1, 1), create_row(1, 1, 2)]))
    rows.apply_event(Tentative(pd.Timestamp(2), pd.Timestamp(4), [create_row(2, 1, 3), create_row(3, 1, 4)], []))
    rows.apply_event(Tentative(pd.Timestamp(4), pd.Timestamp(5), [create_row(4, 2, 10)], []))
    assert list_counts(rows) == [4, 10]

    rows.apply_event(Undo(pd.Timestamp(3), None))
    assert list_counts(rows) == [3]

    rows.apply_event(Undo(pd.Timestamp(2), pd.Timestamp(3)))
    assert rows.find_row(1) == create_row(1, 1, 2)
    assert rows.find_row(2) is None


def test_first_version_is_used_and_nan_is_one_key() -> None:
    rows = CurrentRows(["k"])
    first, second = create_row(1, float("nan"), 2), create_row(2, float("nan"), 3)
    rows.apply_event(Stable(None, pd.Timestamp(1), [create_row(0, float("nan"), 1)]))
    rows.apply_event(
        Tentative(pd.Timestamp(1), None, [first, second], [], [Version([first], []), Version([second], [])])
    )

    assert list_counts(rows) == [2]
