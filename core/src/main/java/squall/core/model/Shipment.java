package squall.core.model;

import squall.core.proto.Commands;

/**
 * What one server had for a partition at one moment, as it lies in a log entry.
 *
 * @param commands all but its renewals and checkpoints
 * @param dataOffset where in the entry its checkpoints' data begins
 */
public record Shipment(
    FlatLeases renewals, FlatCheckpoints checkpoints, Commands commands, int dataOffset) {}
