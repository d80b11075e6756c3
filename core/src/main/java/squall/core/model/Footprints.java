package squall.core.model;

import org.roaringbitmap.RoaringBitmap;
import squall.api.Axis;
import squall.api.JobSpec;
import squall.core.proto.BatchHeader;
import squall.core.proto.LaneKey;
import squall.core.proto.Shape;

/** Estimates of the heap that a partition's objects take, in bytes. They err on the high side. */
public final class Footprints {
  /** A started job, what a save may write of it, and a short attempt. */
  public static final int STARTED_JOB = 300;

  /** A batch that has no set of indexes of its own, as when it is one running job. */
  public static final int BARE_BATCH = 130;

  /** A set of indexes, besides its encoded size. */
  public static final int INDEX_SET = 250;

  /** A sweep's histograms. */
  public static final int USAGE = 4_000;

  public static final int QUEUE = 720;

  /**
   * The objects that a set of indexes has for each further stretch of 65,536 in which it has any.
   */
  private static final int STRETCH = 64;

  private static final int LANE = 720;

  /** A lane with needs or a pool may have a group of its own on the board. */
  private static final int GROUP = 480;

  /** Each lane may name a pool of its own. */
  private static final int POOL_IN_LANE = 600;

  private static final int HEADER = 500;
  private static final int MAP_ENTRY = 150;
  private static final int TEXT = 50;

  // For each cache: in one partition, and in all together.
  private static final int CACHE_BYTES = 4 << 20;
  private static final int ALL_CACHES_BYTES = 96 << 20;

  private Footprints() {}

  /** Its bytes count twice, since a parsed message may keep those that it came from. */
  public static long of(BatchHeader header) {
    JobSpec spec = header.getSpec();
    long entries = (long) spec.getEnvCount() + spec.getTagsCount() + spec.getRequireCount();
    long texts = (long) spec.getCommandCount() + header.getSweep().getColumnsCount();
    for (Axis axis : header.getSweep().getProductList()) {
      texts += axis.getValuesCount();
    }
    return HEADER + 2L * header.getSerializedSize() + MAP_ENTRY * entries + TEXT * texts;
  }

  public static long of(RoaringBitmap jobs) {
    return INDEX_SET
        + jobs.getLongSizeInBytes()
        + STRETCH * Math.max(0L, jobs.getContainerCount() - 1);
  }

  /** Of the lane and the queue in which such jobs wait. */
  public static long ofLaneFor(JobSpec spec) {
    return ofLaneAlone(spec) + QUEUE;
  }

  public static long ofLaneAlone(JobSpec spec) {
    return of(
        LaneKey.newBuilder()
            .setQueue(spec.getQueue())
            .setShape(
                Shape.newBuilder()
                    .putAllRequire(spec.getRequireMap())
                    .putAllUse(spec.getUseMap())
                    .setPool(spec.getPool())
                    .addAllSecrets(spec.getSecretsList()))
            .build());
  }

  /** Of a lane with this key. */
  public static long of(LaneKey key) {
    Shape shape = key.getShape();
    long needs = (long) shape.getRequireCount() + shape.getSecretsCount() + shape.getUseCount();
    return LANE
        + 2L * key.getSerializedSize()
        + MAP_ENTRY * needs
        + (needs == 0 && shape.getPool().isEmpty() ? 0 : GROUP)
        + (shape.getPool().isEmpty() ? 0 : POOL_IN_LANE);
  }

  /** What each of a partition's caches may take. */
  public static int cacheBytes(int partitions) {
    return Math.min(CACHE_BYTES, ALL_CACHES_BYTES / partitions);
  }

  /** What a partition's filter of keys may take. It grows only with use. */
  public static int keyFilterBytes(int partitions) {
    return (int) (Math.min(Runtime.getRuntime().maxMemory() / 32, 512 << 20) / partitions);
  }

  /** What each partition may take for its jobs' commands, at a server that leads so many. */
  public static int commandCacheBytes(int leaders) {
    return (int) (Math.min(Runtime.getRuntime().maxMemory() / 16, 1 << 30) / leaders);
  }
}
