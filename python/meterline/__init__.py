"""Reads a Meterline cluster into Arrow, straight from the nodes that hold the points.

>>> meterline.connect("127.0.0.1:8420").query(meter="8812", last="90d").to_pandas()
"""

from ._answer import Answer, Gap
from ._connection import Connection, connect
from ._errors import AheadWarning, Closed, Denied, Error, Invalid, Unavailable

__all__ = ["AheadWarning", "Answer", "Closed", "Connection", "Denied", "Error", "Gap", "Invalid", "Unavailable", "connect"]
