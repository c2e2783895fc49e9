"""One run of a query. pyarrow owns the memory of each batch, and lends it to the library to be filled.

No batch refers to a Python object, so any thread can free one, even while the interpreter ends.
"""

import collections
import ctypes
import json
import struct
import weakref
from collections.abc import Callable
from typing import TYPE_CHECKING, Any, Self

import pyarrow as pa

from . import _library
from ._errors import Closed, Error, from_failure
from ._library import Batch, Library

if TYPE_CHECKING:
    from ._connection import Connection

BATCH_ROWS = 1 << 17
# Python handles signals only between calls.
_WAIT_MILLISECONDS = 50
_NAMES = 3
# Every column that has a single name shares these indexes.
_ZEROS = pa.repeat(pa.scalar(0, pa.int32()), BATCH_ROWS).buffers()[1]

# The library may write to a stream's buffers until it has been closed, whatever exception comes first.
_lent: dict[int, list[pa.ResizableBuffer]] = {}


def _close(library: Library, id: int) -> None:
    if library.is_own():
        library.close(id)
    _lent.pop(id, None)


class Stream:
    """Once it has failed it fails for good, where a generator would next seem to have ended."""

    def __init__(self, connection: "Connection", request: bytes, schema: pa.Schema, partial: bool, on_ending: Callable[[dict[str, Any]], None]) -> None:
        self._connection, self._request, self._schema, self._on_ending = connection, request, schema, on_ending
        self._types = schema.types
        self._numbers = [kind for kind in self._types[_NAMES:] if kind != pa.string()]
        # Attributes come as dictionaries too. Only the column of gaps does not.
        self._dictionaries = len(self._types) - len(self._numbers) - partial
        self._id = _library.new_id()
        self._library: Library | None = None
        self._close: Callable[[], object] = lambda: None
        self._ready: collections.deque[pa.RecordBatch] = collections.deque()
        self._ended = False
        self._failure: Error | None = None
        self._abandoned = False

    def __iter__(self) -> Self:
        return self

    def __next__(self) -> pa.RecordBatch:
        if self._failure:
            raise self._failure
        # Until this is taken back, whatever ends the call has failed the stream. It also keeps a second thread out.
        self._failure = Error("the answer was interrupted")
        try:
            while not self._ready and not self._ended:
                self._fetch()
            batch = self._ready.popleft() if self._ready else None
        except BaseException as cause:
            if isinstance(cause, Error):
                self._failure = cause
            self._close()
            raise
        self._failure = None
        if batch is None:
            raise StopIteration
        return batch

    def abandon(self) -> None:
        """Fails the stream from any thread, since the program is ending."""
        self._abandoned = True

    def _check_wanted(self) -> None:
        if self._abandoned:
            # The stream would keep an Error, and through its traceback the loan.
            raise InterruptedError("the program is ending")

    def _start(self) -> Library:
        self._client = self._connection._open()
        library = self._client.library
        self._close = weakref.finalize(self, _close, library, self._id)
        library.raise_if(library.start(self._client.id, self._id, self._request))
        return library

    def _fetch(self) -> None:
        self._check_wanted()
        library = self._library = self._library or self._start()
        if not library.is_own():
            raise Closed("this answer was being read when the process forked; read it from its start")
        widths = [4] * self._dictionaries + [8] * len(self._numbers)
        buffers = _lent[self._id] = [pa.allocate_buffer(width * BATCH_ROWS, resizable=True) for width in widths]
        columns, count, filled = (ctypes.c_void_p * len(buffers))(*[buffer.address for buffer in buffers]), len(buffers), Batch()
        while not library.next(self._id, columns, count, self._dictionaries, BATCH_ROWS, _WAIT_MILLISECONDS, filled):
            count = 0
            self._check_wanted()
        names = pa.allocate_buffer(filled.size)
        ctypes.memmove(names.address, library.take(filled.names, filled.size), filled.size)
        if filled.rows:
            self._ready.append(self._batch_of(filled.rows, names, buffers))
        if filled.ending:
            self._end(json.loads(library.take(filled.ending)))

    def _batch_of(self, rows: int, names: pa.Buffer, buffers: list[pa.ResizableBuffer]) -> pa.RecordBatch:
        at, texts = 0, []
        for indexes in buffers[: self._dictionaries]:
            count, size = struct.unpack_from("ii", names, at)
            text_at = at + _padded(8 + 4 * count + 4)
            dictionary = pa.Array.from_buffers(pa.string(), count, [None, names.slice(at + 8, 4 * count + 4), names.slice(text_at, size)])
            texts.append(pa.DictionaryArray.from_buffers(self._types[0], rows, [None, _shrunk(indexes, 4 * rows) if count > 1 else _ZEROS], dictionary))
            at = text_at + _padded(size)
        columns = texts[:_NAMES]
        for kind, numbers in zip(self._numbers, buffers[self._dictionaries :]):
            columns.append(pa.Array.from_buffers(kind, rows, [None, _shrunk(numbers, 8 * rows)]))
        for attribute in texts[_NAMES:]:
            columns.append(pa.array([value or None for value in attribute.dictionary.to_pylist()], pa.string()).take(attribute.indices))
        columns += [pa.nulls(rows, kind) for kind in self._types[len(columns) :]]
        return pa.RecordBatch.from_arrays(columns, schema=self._schema)

    def _end(self, ending: dict[str, Any]) -> None:
        self._close()
        if ending["failure"]:
            raise from_failure(ending["failure"])
        if texts := ending["missing"]:
            nulls = [pa.nulls(len(texts), kind) for kind in self._types[:-1]]
            self._ready.append(pa.RecordBatch.from_arrays([*nulls, pa.array(texts, pa.string())], schema=self._schema))
        self._on_ending(ending)
        self._ended = True


def _padded(size: int) -> int:
    return (size + 7) // 8 * 8


def _shrunk(buffer: pa.ResizableBuffer, size: int) -> pa.ResizableBuffer:
    buffer.resize(size, shrink_to_fit=True)
    return buffer
