package squall.core;

import com.google.protobuf.ByteString;
import squall.core.proto.Branch;

/** Which partition this is, and the moment that it has reached. All of it comes from the log. */
final class Now {
  final int partition;
  final int partitions;

  /** The entry that is being applied, or was last. */
  long index;

  /** The bytes of the entry that is being applied; empty between entries. */
  ByteString entry = ByteString.EMPTY;

  /**
   * The format of the entry that is being applied. A rule that came with a later format must not
   * change what an earlier entry did, since that was acknowledged.
   */
  int format = Entry.FORMAT;

  /** The lease clock, which moves only by ticks. */
  long clockMs;

  Branch branch = Branch.getDefaultInstance();

  long wallMs;
  int leaseMs;
  long shipment;

  Now(int partition, int partitions) {
    this.partition = partition;
    this.partitions = partitions;
  }

  boolean isHomeOf(long batch) {
    return BatchIds.home(batch) == partition;
  }
}
