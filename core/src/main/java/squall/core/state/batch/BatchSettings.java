package squall.core.state.batch;

import com.google.protobuf.ByteString;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import squall.api.JobSpec;
import squall.core.model.Parameters;
import squall.core.model.Shapes;
import squall.core.model.Templates;
import squall.core.proto.BatchHeader;
import squall.core.proto.LaneKey;
import squall.core.proto.Shape;
import squall.core.proto.SweepDefinition;
import squall.core.state.queue.Bucket;

/** A batch's header, and what follows from it. Each such thing is worked out when first wanted. */
public final class BatchSettings {
  /** What a column's name takes in a lease, beyond its own bytes. */
  private static final int PARAMETER_BYTES = 12;

  final BatchHeader header;

  private @Nullable Shape shape;
  private @Nullable ByteString sharedSpec;
  private Bucket.@Nullable Kind laneKind;
  private @Nullable LaneKey laneKey;
  private long leaseBytesAtMost;
  private long columnBytes;

  BatchSettings(BatchHeader header) {
    this.header = header;
  }

  public Shape shape() {
    if (shape == null) {
      shape = Shapes.of(header.getSpec());
    }
    return shape;
  }

  /** The last key is kept, since most of its jobs have the same, and a new one is slow to hash. */
  LaneKey laneKey(Bucket.Kind kind, Function<Bucket.Kind, LaneKey> make) {
    if (laneKey == null || !kind.equals(laneKind)) {
      laneKey = make.apply(kind);
      laneKind = kind;
    }
    return laneKey;
  }

  @SuppressWarnings("ReferenceEquality") // Comparing more is what this spares.
  void shareLaneKey(LaneKey given, LaneKey equal) {
    if (laneKey == given && given != equal) {
      laneKey = equal;
    }
  }

  /** For single jobs: all of their spec that they share, serialized, with the variables last. */
  public ByteString sharedSpec(int priority) {
    JobSpec spec = header.getSpec();
    if (priority != spec.getPriority()) {
      return withEnv(spec.toBuilder().setPriority(priority).build());
    }
    if (sharedSpec == null) {
      sharedSpec = withEnv(spec);
    }
    return sharedSpec;
  }

  private ByteString withEnv(JobSpec spec) {
    return spec.toByteString().concat(header.getSharedEnv());
  }

  /** Of one job's lease, without a checkpoint, earlier attempts or the names of its columns. */
  public long leaseBytesAtMost() {
    if (leaseBytesAtMost == 0) {
      JobSpec spec = header.getSpec();
      long values = header.getLargestRowBytes() + Parameters.largestInline(header.getSweep());
      long copies = 1 + Parameters.countBraces(Templates.of(header));
      leaseBytesAtMost =
          128 + spec.getSerializedSize() + header.getSharedEnv().size() + copies * values;
    }
    return leaseBytesAtMost;
  }

  /** What the names of its columns add to each lease. */
  public long columnBytes() {
    SweepDefinition sweep = header.getSweep();
    if (columnBytes == 0) {
      for (int i = 0; i < sweep.getColumnsCount(); i++) {
        columnBytes += sweep.getColumnsBytes(i).size() + PARAMETER_BYTES;
      }
    }
    return columnBytes;
  }
}
