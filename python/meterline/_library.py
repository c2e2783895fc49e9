"""Loads cmd/libmeterline, once in each process."""

import ctypes
import itertools
import json
import os
import shutil
import tempfile
import threading
from ctypes import POINTER, c_char_p, c_int, c_int64, c_void_p
from pathlib import Path
from typing import Any

from ._errors import from_failure

_PATH = Path(__file__).with_name("libmeterline.so")

new_id = itertools.count(1).__next__


class Batch(ctypes.Structure):
    _fields_ = [("rows", c_int64), ("size", c_int64), ("names", c_void_p), ("ending", c_void_p)]


class Library:
    """Go's threads do not survive a fork, so only the process that has loaded it may call it."""

    def __init__(self, path: str) -> None:
        self._pid = os.getpid()
        loaded = ctypes.CDLL(path)

        def function(name: str, result: Any, *arguments: Any) -> Any:
            return ctypes.CFUNCTYPE(result, *arguments)(("meterline_" + name, loaded))

        self.free = function("free", None, c_void_p)
        self.connect = function("connect", c_void_p, c_int64, c_char_p)
        self.disconnect = function("disconnect", None, c_int64)
        self.check = function("check", c_void_p, c_char_p)
        self.schema = function("schema", c_void_p, c_char_p, POINTER(c_void_p), POINTER(c_int64))
        self.start = function("start", c_void_p, c_int64, c_int64, c_char_p)
        self.next = function("next", c_int, c_int64, POINTER(c_void_p), c_int64, c_int64, c_int64, c_int64, POINTER(Batch))
        self.close = function("close", None, c_int64)

    def is_own(self) -> bool:
        return self._pid == os.getpid()

    def take(self, memory: int, size: int = -1) -> bytes:
        """Copies what a function has returned, and frees it."""
        try:
            return ctypes.string_at(memory, size)
        finally:
            self.free(memory)

    def raise_if(self, failure: int | None) -> None:
        if failure:
            raise from_failure(json.loads(self.take(failure)))


_current: Library | None = None
_loading = threading.Lock()
_inherited = False


def current() -> Library:
    global _current
    with _loading:
        if _current is None:
            _current = _load_copy() if _inherited else Library(str(_PATH))
        return _current


def _load_copy() -> Library:
    """The loader takes a copy for another library, and so starts a runtime for it."""
    with _PATH.open("rb") as original:
        if hasattr(os, "memfd_create"):
            # It stays open, or a child's copy could get the same name.
            descriptor = os.memfd_create("libmeterline")
            with open(descriptor, "wb", closefd=False) as memory:
                shutil.copyfileobj(original, memory)
            return Library(f"/proc/self/fd/{descriptor}")
        with tempfile.NamedTemporaryFile(suffix=".so") as copy:
            shutil.copyfileobj(original, copy)
            copy.flush()
            return Library(copy.name)


def _forget_parent() -> None:
    global _current, _loading, _inherited
    _inherited = _inherited or _current is not None or _loading.locked()
    _current, _loading = None, threading.Lock()


os.register_at_fork(after_in_child=_forget_parent)
