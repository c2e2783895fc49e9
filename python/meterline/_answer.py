"""An answer, as the programs that take Arrow see it."""

import ctypes
import dataclasses
import warnings
from collections.abc import Hashable, Iterator
from typing import TYPE_CHECKING, Any, NoReturn

import pyarrow as pa

from . import _library
from ._errors import AheadWarning
from ._exit import Loan
from ._stream import Stream

if TYPE_CHECKING:
    from ._connection import Connection


@dataclasses.dataclass(frozen=True)
class Gap:
    """The keys from start up to end could not be read in full."""

    start: str
    end: str
    reason: str
    #: The list of a meter's feeders could not be read, so any of its points may be missing.
    directory: bool
    #: The answer has what the cluster holds of the keys, but some points may have gone in an accepted loss.
    lost: bool


_schemas: dict[Hashable, pa.Schema] = {}


class Answer:
    """Each reading of it runs the query again, over the same window. pyarrow, Polars and DuckDB take it as it is."""

    def __init__(self, connection: "Connection", request: bytes, partial: bool, shape: Hashable) -> None:
        self._connection, self._request, self._partial = connection, request, partial
        library = _library.current()
        if shape in _schemas:
            library.raise_if(library.check(request))
        else:
            message, size = ctypes.c_void_p(), ctypes.c_int64()
            library.raise_if(library.schema(request, message, size))
            _schemas[shape] = pa.ipc.read_schema(pa.py_buffer(library.take(message.value or 0, size.value)))
        self.schema: pa.Schema = _schemas[shape]
        #: What the last reading to come to its end has lacked. It is None until one has, and empty after a whole answer.
        self.missing: list[Gap] | None = None
        #: Whether that has left out latest readings which are dated after the present.
        self.ahead = False

    def __iter__(self) -> Iterator[pa.RecordBatch]:
        return self._run()

    def _run(self) -> Stream:
        return Stream(self._connection, self._request, self.schema, self._partial, self._note_ending)

    def _note_ending(self, ending: dict[str, Any]) -> None:
        self.missing = [Gap(gap["from"], gap["to"], gap["reason"], gap["directory"], gap["lost"]) for gap in ending["gaps"] or []]
        self.ahead = ending["ahead"]
        if self.ahead:
            warnings.warn("readings that are dated after the present are left out; check the clocks, or give `to`", AheadWarning, stacklevel=5)

    def to_reader(self) -> pa.RecordBatchReader:
        """Streams the answer, in bounded memory."""
        return pa.RecordBatchReader.from_batches(self.schema, Loan(self._run()))

    def to_arrow(self) -> pa.Table:
        return pa.Table.from_batches(list(self), self.schema)

    def to_pandas(self, **options: Any) -> Any:
        """The options are those of pyarrow's Table.to_pandas."""
        return self.to_arrow().to_pandas(**options)

    def __array__(self, *_: object, **__: object) -> NoReturn:
        """Without this, pandas.DataFrame(answer) would make a row of each batch."""
        raise TypeError("an answer is not an array: use answer.to_pandas(), or pandas.DataFrame.from_arrow(answer)")

    def __arrow_c_schema__(self) -> object:
        return self.schema.__arrow_c_schema__()

    def __arrow_c_stream__(self, requested_schema: object = None) -> object:
        return self.to_reader().__arrow_c_stream__(requested_schema)
