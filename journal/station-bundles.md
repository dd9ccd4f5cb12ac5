# Bundles at the station

A station keeps the small files of a long backlog as rows of a table and sends them in bundles. [The format page](../docs/formats/station.md) describes its files.

## Measurements

See [the current figures](../docs/measurements.md#many-small-files).
