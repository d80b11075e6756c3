package squall.server.route;

import java.nio.ByteBuffer;
import squall.core.model.EntryLayout;

/**
 * Commands of one kind that came for one partition at about the same time, as the bytes that its
 * log will hold. They wait, are sent, are repeated and fail together.
 */
abstract sealed class CommandGroup implements PartitionCommand permits RenewalRun, ReportRun {
  /** A run of this size takes no more, so that an entry's share is not overshot by much. */
  static final int FULL_BYTES = 128 << 10;

  final Buffers buffers;
  ByteBuffer records = Buffers.NONE;

  CommandGroup(Buffers buffers) {
    this.buffers = buffers;
  }

  abstract void addTo(EntryLayout.Writer shipment);

  final boolean isFull() {
    return bytes() >= FULL_BYTES;
  }

  /** Its senders have their answers. */
  void free() {
    buffers.free(records);
    records = Buffers.NONE;
  }
}
