"""Spells Python's values as the command line would have them."""

import datetime
import operator
import re
from collections.abc import Iterable, Mapping

from ._errors import Invalid

Ids = str | int | Iterable[str | int]
Time = str | datetime.datetime | datetime.date
Length = str | datetime.timedelta

_SPECIAL = re.compile(r"[!-/:-@\[-`{-~ \t\n\v\f\r]")


def ids(name: str, given: Ids | None) -> list[str]:
    """A string may be a list or a span, as in "9,14..20". Each member of a collection is one id, whatever it holds."""
    if given is None:
        return []
    if isinstance(given, str):
        return [given]
    return [_SPECIAL.sub(r"\\\g<0>", member) or '""' for member in _members(name, given)]


def _members(name: str, given: Ids) -> list[str]:
    members = given if isinstance(given, Iterable) and not isinstance(given, str | bytes) else [given]
    return _some(name, [_id(name, member) for member in members])


def _id(name: str, given: object) -> str:
    if isinstance(given, str):
        return given
    if isinstance(given, bool) or not hasattr(given, "__index__"):
        raise Invalid(f"{name}: {given!r:.64} is neither text nor an integer")
    return str(operator.index(given))


def channels(given: str | Iterable[str] | None) -> list[str]:
    if given is None:
        return []
    if isinstance(given, str):
        return [given]
    return [f'"{member}"' for member in _members("channel", given)]


def conditions(given: str | Mapping[str, Ids] | None) -> list[str]:
    """A mapping gives each attribute a value, or several of which any will do."""
    if given is None or isinstance(given, str):
        return [] if given is None else [given]
    if not isinstance(given, Mapping) or any("=" in str(name) for name in given):
        raise Invalid(f"where: {given!r:.64} does not map names of attributes to values")
    return _some("where", [f"{name}={value}" for name, values in given.items() for value in _members("where", values)])


def attributes(given: str | Iterable[str] | None) -> list[str]:
    return [] if given is None else _members("by", given)


def _some(name: str, members: list[str]) -> list[str]:
    if not members:
        raise Invalid(f"{name}: the list is empty")  # which would otherwise narrow nothing
    return members


def time(name: str, given: Time | None) -> str:
    """One with no zone is on the clock of tz."""
    if isinstance(given, datetime.date):
        return given.isoformat()
    return _text(name, given, "text, a datetime or a date")


def zone(given: str | datetime.tzinfo | None) -> str:
    """A fixed offset goes by its value. Its name, such as the CET that astimezone() gives, may be that of a zone with summer time."""
    if isinstance(given, datetime.timezone):
        return datetime.time(tzinfo=given).isoformat().removeprefix("00:00:00")
    return "" if given is None else str(given)


def length(name: str, given: Length | None) -> str:
    if isinstance(given, datetime.timedelta):
        return f"{given // datetime.timedelta(microseconds=1)}us"
    return _text(name, given, "text or a timedelta")


def _text(name: str, given: object, kinds: str) -> str:
    if given is not None and not isinstance(given, str):
        raise Invalid(f"{name}: {given!r:.64} is not {kinds}")
    return given or ""
