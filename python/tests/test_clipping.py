from australis._events import list_versions
from australis._schema import JsonObject
from australis._subscription import _clip_event


def test_clipping_removes_the_indexes_of_removed_rows() -> None:
    event: JsonObject = {
        "to": None,
        "rows": [{"time": f"1970-01-01T00:00:0{second}Z"} for second in range(3)],
        "versions": [{"row_indexes": [0, 2], "missing": []}, {"row_indexes": [1, 2], "missing": []}],
    }
    _clip_event(event, 2 * 10**9)
    assert list_versions(event) == [([0], []), ([1], [])]
