# Gathered writes

A [scattered batch](scattered-writes.md) cost by its pieces. [The architecture](../docs/internals/architecture.md#scattered-writes) has the mechanism that replaces them,
and [experiments/gathering](../experiments/gathering) its model.
