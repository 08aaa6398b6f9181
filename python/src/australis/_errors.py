"""The client's exception."""


class AustralisError(Exception):
    """A failed operation. `code` is an error code of the HTTP API, such as `invalid` or `unavailable`."""

    def __init__(self, code: str, message: str) -> None:
        super().__init__(code, message)
        self.code = code
        self.message = message

    def __str__(self) -> str:
        return self.message


class QueryDroppedError(AustralisError):
    """The `conflict` that follows the last stable event of a dropped query. A purge is a plain `not_found`."""
