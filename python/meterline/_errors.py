"""The Go client's errors, as exceptions."""


class Error(Exception):
    """A query has failed. Any rows that it has given are not the whole answer."""


class Invalid(Error, ValueError):
    """The request is wrong, and repeating it will not help."""


class Unavailable(Error):
    """A range, or the whole cluster, could not be reached in time."""


class Denied(Error):
    """The credentials were not accepted, or lack the right."""


class Closed(Error):
    """The connection is closed, or the answer was begun by another process."""


class AheadWarning(UserWarning):
    """The latest readings leave out some that are dated after the present."""


def from_failure(failure: dict[str, str]) -> Error:
    kinds = {kind.__name__: kind for kind in (Error, Invalid, Unavailable, Denied, Closed)}
    return kinds[failure["kind"]](failure["message"])
