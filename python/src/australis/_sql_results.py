"""Decodes the results of SQL statements."""

import json
from dataclasses import dataclass
from decimal import Decimal
from typing import Any

import pandas as pd

from australis._errors import AustralisError
from australis._schema import Column, JsonObject, build_frame


@dataclass(frozen=True)
class SqlResult:
    """The result of one statement. Only a SELECT has `types` and JSON values; the rows of any other are text."""

    message: str
    columns: list[str]
    rows: list[list[Any]]
    types: list[str] | None = None


def decode_sql_response(body: bytes) -> JsonObject:
    """Parse a response with every digit of its decimals, or raise the error on the last line of an unfinished one."""
    if (separator_index := body.rfind(b'\n{"type":"error"')) >= 0:
        error = json.loads(body[separator_index:])
        raise AustralisError(error["code"], error["message"])
    response: JsonObject = json.loads(body, parse_float=Decimal)
    return response


def convert_result_to_frame(result: SqlResult) -> pd.DataFrame:
    types = result.types or ["VARCHAR"] * len(result.columns)
    columns = [Column(name, type_name, nullable=True) for name, type_name in zip(result.columns, types, strict=True)]
    frame = build_frame(columns, [dict(zip(result.columns, row, strict=True)) for row in result.rows])
    frame.attrs["message"] = result.message
    return frame
