"""A client, and the queries that it makes."""

import datetime
import json
import math
import os
import time
import weakref
from collections.abc import Iterable, Mapping
from typing import Any, Self

from . import _library, _options
from ._answer import Answer
from ._errors import Closed, Invalid
from ._library import Library
from ._options import Ids, Length, Time


def connect(
    addr: str | Iterable[str] | None = None,
    *,
    credentials: str | os.PathLike[str] | None = None,
    token: str | None = None,
    cluster: str | None = None,
    timeout: float | None = None,
) -> "Connection":
    """Checks the options, and does not dial. Those left out come from METERLINE_ADDR and the like, as on the command line.

    timeout is how many seconds a query waits for a range that makes no progress.
    """

    def option(name: str, given: str | os.PathLike[str] | None) -> str:
        return os.environ.get("METERLINE_" + name, "") if given is None else os.fspath(given)

    if timeout is not None and not math.isfinite(timeout):
        raise Invalid(f"timeout: {timeout} is not a number of seconds")
    addrs = option("ADDR", addr if addr is None or isinstance(addr, str) else ",".join(addr))
    return Connection(
        {
            "Addrs": [each.strip() for each in addrs.split(",")] if addrs or addr is not None else [],
            "Credentials": option("CREDENTIALS", credentials),
            "Token": option("TOKEN", token),
            "Cluster": option("CLUSTER", cluster),
            "Timeout": round((timeout or 0) * 1e9),
        }
    )


class _Client:
    """A Go client, which is closed when nothing refers to this."""

    def __init__(self, config: dict[str, Any]) -> None:
        self.library, self.id = _library.current(), _library.new_id()
        self.close = weakref.finalize(self, _disconnect, self.library, self.id)
        self.library.raise_if(self.library.connect(self.id, json.dumps(config).encode()))


def _disconnect(library: Library, id: int) -> None:
    if library.is_own():
        library.disconnect(id)


class Connection:
    """Make one with connect, and share it among threads. After a fork, or once unpickled, it connects anew."""

    def __init__(self, config: dict[str, Any]) -> None:
        self._config = config
        self._client: _Client | None = _Client(config)

    def __reduce__(self) -> tuple[type[Self], tuple[dict[str, Any]]]:
        return type(self), (self._config,)

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self.close()

    def close(self) -> None:
        """Answers that are being read then fail."""
        client, self._client = self._client, None
        if client:
            client.close()

    def _open(self) -> _Client:
        client = self._client
        if client is None:
            raise Closed("the connection is closed")
        if not client.library.is_own():
            client = self._client = _Client(self._config)
        return client

    def query(
        self,
        *,
        meter: Ids | None = None,
        feeder: Ids | None = None,
        all: bool = False,
        channel: str | Iterable[str] | None = None,
        where: str | Mapping[str, Ids] | None = None,
        from_: Time | None = None,
        to: Time | None = None,
        last: Length | None = None,
        latest: bool = False,
        every: Length | None = None,
        tz: str | datetime.tzinfo | None = None,
        total: bool = False,
        by_feeder: bool = False,
        by: str | Iterable[str] | None = None,
        increase: bool = False,
        partial: bool = False,
    ) -> Answer:
        """Checks a query, whose keywords are the flags of `meterline query`. It runs when its answer is read."""
        attributes = _options.attributes(by)
        summary = {"Every": _options.length("every", every), "Total": total, "ByFeeder": by_feeder, "By": attributes, "Increase": increase}
        request = {
            "Meters": _options.ids("meter", meter),
            "Feeders": _options.ids("feeder", feeder),
            "All": all,
            "Channels": _options.channels(channel),
            "Where": _options.conditions(where),
            "From": _options.time("from", from_),
            "To": _options.time("to", to),
            "Last": _options.length("last", last),
            "Latest": latest,
            "Zone": _options.zone(tz),
            "Summary": summary,
            "Partial": partial,
            "Now": time.time_ns(),
        }
        self._open()
        return Answer(self, json.dumps(request).encode(), partial, shape=(bool(summary["Every"]), total or by_feeder or increase, partial, *attributes))
