"""Gets Arrow's threads out of Python before the interpreter ends.

They read ahead, also after DuckDB has had the rows of a LIMIT. One that enters an ending interpreter is parked for good,
and Arrow then waits for it, so the process never exits.
"""

import atexit
import os
import threading
import time
import weakref
from typing import Self

import pyarrow as pa

from ._stream import Stream

# A reader that keeps a stream for this long, and does not ask for more, has stopped reading ahead.
_IDLE_SECONDS = 1.0
_POLL_SECONDS = 0.01


class Loan:
    """A stream in Arrow's hands. Nothing else refers to it, so it lasts only until Arrow lets go."""

    def __init__(self, stream: Stream) -> None:
        self.stream = stream
        self.reader: int | None = None
        self.being_read = False
        _loans[id(self)] = self

    def __iter__(self) -> Self:
        return self

    def __next__(self) -> pa.RecordBatch:
        self.reader, self.being_read = threading.get_ident(), True
        try:
            return next(self.stream)
        finally:
            self.being_read = False


_loans: weakref.WeakValueDictionary[int, Loan] = weakref.WeakValueDictionary()


def _abandon_loans() -> list[bool]:
    """Returns, for each that another thread may be using, whether it is being read."""
    others = [loan for each in _loans.valuerefs() if (loan := each()) and loan.reader != threading.get_ident()]
    for loan in others:
        loan.stream.abandon()
    return [loan.being_read for loan in others]


def _await_readers() -> None:
    last_read = time.monotonic()
    while (reading := _abandon_loans()) and (any(reading) or time.monotonic() < last_read + _IDLE_SECONDS):
        if any(reading):
            last_read = time.monotonic()
        time.sleep(_POLL_SECONDS)


atexit.register(_await_readers)
os.register_at_fork(after_in_child=_loans.clear)
