package squall.server.lease;

import static com.google.protobuf.WireFormat.WIRETYPE_LENGTH_DELIMITED;
import static com.google.protobuf.WireFormat.WIRETYPE_VARINT;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.UnsafeByteOperations;
import java.io.IOException;
import org.jspecify.annotations.Nullable;
import squall.api.CheckpointRequest;
import squall.api.LeaseRef;
import squall.api.Renewal;
import squall.api.Report;
import squall.api.WorkerMessage;
import squall.core.model.JobId;

/**
 * Reads a WorkerMessage without making a message of each lease and checkpoint, which are nearly all
 * that a fleet sends. Whatever is unusual in any way is left to protobuf's own parser.
 */
final class WorkerMessageReader {
  /** Is given the leases and the reports, in their order. */
  interface Visitor {
    void lease(JobId job, int epoch);

    void lease(LeaseRef unusual);

    /** The data is part of the message's bytes. */
    void checkpoint(long reportId, JobId job, int epoch, long sequence, ByteString data);

    void report(Report other);
  }

  // A tag is a field's number, and then three bits for its type.
  private static final int NUMBER = WIRETYPE_VARINT;
  private static final int BYTES = WIRETYPE_LENGTH_DELIMITED;
  private static final int RENEWAL = WorkerMessage.RENEWAL_FIELD_NUMBER << 3 | BYTES;
  private static final int REPORT = WorkerMessage.REPORTS_FIELD_NUMBER << 3 | BYTES;
  private static final int RENEWAL_ID = Renewal.ID_FIELD_NUMBER << 3 | NUMBER;
  private static final int LEASE = Renewal.LEASES_FIELD_NUMBER << 3 | BYTES;
  private static final int LEASE_JOB = LeaseRef.JOB_ID_FIELD_NUMBER << 3 | BYTES;
  private static final int LEASE_EPOCH = LeaseRef.EPOCH_FIELD_NUMBER << 3 | NUMBER;
  private static final int REPORT_ID = Report.ID_FIELD_NUMBER << 3 | NUMBER;
  private static final int CHECKPOINT = Report.CHECKPOINT_FIELD_NUMBER << 3 | BYTES;
  private static final int SAVE_JOB = CheckpointRequest.ID_FIELD_NUMBER << 3 | BYTES;
  private static final int SAVE_EPOCH = CheckpointRequest.EPOCH_FIELD_NUMBER << 3 | NUMBER;
  private static final int SAVE_SEQUENCE = CheckpointRequest.SEQUENCE_FIELD_NUMBER << 3 | NUMBER;
  private static final int SAVE_DATA = CheckpointRequest.DATA_FIELD_NUMBER << 3 | BYTES;

  private final byte[] bytes;
  private final CodedInputStream in;
  private final int partitions;
  private final Visitor visitor;
  private final WorkerMessage.Builder rest = WorkerMessage.newBuilder();

  private WorkerMessageReader(byte[] bytes, int partitions, Visitor visitor) {
    this.bytes = bytes;
    this.partitions = partitions;
    this.visitor = visitor;
    in = CodedInputStream.newInstance(bytes);
  }

  /** Returns the message without its leases and reports. The bytes must never change. */
  static WorkerMessage read(byte[] bytes, int partitions, Visitor visitor) throws IOException {
    return new WorkerMessageReader(bytes, partitions, visitor).read();
  }

  private WorkerMessage read() throws IOException {
    for (int from = 0, tag; (tag = in.readTag()) != 0; from = at()) {
      switch (tag) {
        case RENEWAL -> readRenewal(rest.getRenewalBuilder());
        case REPORT -> readReport();
        default -> {
          in.skipField(tag);
          rest.mergeFrom(bytes, from, at() - from);
        }
      }
    }
    return rest.build();
  }

  private void readRenewal(Renewal.Builder renewal) throws IOException {
    int outer = enter();
    for (int from = at(), tag; (tag = in.readTag()) != 0; from = at()) {
      switch (tag) {
        case RENEWAL_ID -> renewal.setId(in.readUInt64());
        case LEASE -> readLease();
        default -> {
          in.skipField(tag);
          renewal.mergeFrom(bytes, from, at() - from);
        }
      }
    }
    in.popLimit(outer);
  }

  private void readLease() throws IOException {
    int outer = enter();
    int from = at();
    JobId job = in.readTag() == LEASE_JOB ? readJob() : null;
    boolean usual = job != null && in.readTag() == LEASE_EPOCH;
    int epoch = usual ? in.readUInt32() : 0;
    if (job != null && usual && in.isAtEnd()) {
      visitor.lease(job, epoch);
    } else {
      visitor.lease(LeaseRef.parser().parseFrom(bytes, from, skipRest() - from));
    }
    in.popLimit(outer);
  }

  private void readReport() throws IOException {
    int outer = enter();
    int from = at();
    if (!readCheckpoint()) {
      visitor.report(Report.parser().parseFrom(bytes, from, skipRest() - from));
    }
    in.popLimit(outer);
  }

  /** Returns whether the report is a checkpoint with just these fields, in this order. */
  private boolean readCheckpoint() throws IOException {
    if (in.readTag() != REPORT_ID) {
      return false;
    }
    long reportId = in.readUInt64();
    if (in.readTag() != CHECKPOINT || in.readRawVarint32() != in.getBytesUntilLimit()) {
      return false;
    }
    JobId job = in.readTag() == SAVE_JOB ? readJob() : null;
    if (job == null || in.readTag() != SAVE_EPOCH) {
      return false;
    }
    int epoch = in.readUInt32();
    if (in.readTag() != SAVE_SEQUENCE) {
      return false;
    }
    long sequence = in.readUInt64();
    if (in.readTag() != SAVE_DATA || in.readRawVarint32() != in.getBytesUntilLimit()) {
      return false;
    }
    int from = at();
    ByteString data = UnsafeByteOperations.unsafeWrap(bytes, from, skipRest() - from);
    visitor.checkpoint(reportId, job, epoch, sequence, data);
    return true;
  }

  private @Nullable JobId readJob() throws IOException {
    int length = in.readRawVarint32();
    in.skipRawBytes(length);
    return JobId.parse(bytes, at() - length, at(), partitions);
  }

  /** Steps into a message, and returns the limit of the one around it. */
  private int enter() throws IOException {
    return in.pushLimit(in.readRawVarint32());
  }

  /** Returns where the message in hand ends. */
  private int skipRest() throws IOException {
    in.skipRawBytes(in.getBytesUntilLimit());
    return at();
  }

  private int at() {
    return in.getTotalBytesRead();
  }
}
