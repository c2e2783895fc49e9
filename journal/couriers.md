# Couriers

From 100 nodes, scattered writes reach their gatherers [by way of couriers](../docs/internals/architecture.md#couriers).
