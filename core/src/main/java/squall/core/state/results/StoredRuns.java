package squall.core.state.results;

import static com.google.protobuf.UnsafeByteOperations.unsafeWrap;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Arrays;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;
import squall.core.model.Codecs;
import squall.core.model.FieldCursor;
import squall.core.proto.JournalBlock;
import squall.core.proto.JournalRun;
import squall.core.proto.PlacedRun;
import squall.core.proto.Scope;

/**
 * A stored block of the {@link CompletionLog}, in which a reader finds the runs of its batch or
 * queue without parsing the others. It stays true when the block is pruned, but for deleted jobs.
 */
final class StoredRuns {
  private static final int BYTES_FOR_A_RUN = 24;

  private final byte[] bytes;

  // By run: where its field is in the bytes, its batch, and its queue once that has been asked for.
  private final int[] fields;
  private final long[] batches;
  private final @Nullable String[] queues;

  /** Where each run begins, and then where the last ends. */
  private final long[] positions;

  StoredRuns(byte[] bytes) {
    this.bytes = bytes;
    JournalBlock block = Codecs.parse(JournalBlock.parser(), bytes);
    batches = block.getRunsList().stream().mapToLong(JournalRun::getBatch).toArray();
    queues = new String[batches.length];
    LongArrayList begins = LongArrayList.of(block.getFirstPosition());
    block.getRunsList().forEach(run -> begins.add(begins.topLong() + CompletionLog.jobsIn(run)));
    positions = begins.toLongArray();
    IntArrayList found = new IntArrayList(batches.length);
    for (FieldCursor field = new FieldCursor(bytes, 0); !field.isDone(); field.next()) {
      if (field.number() == JournalBlock.RUNS_FIELD_NUMBER) {
        found.add(field.start());
      }
    }
    fields = found.toIntArray();
  }

  long first() {
    return positions[0];
  }

  long end() {
    return positions[batches.length];
  }

  long heapBytes() {
    return bytes.length + (long) BYTES_FOR_A_RUN * batches.length;
  }

  /**
   * The first run from the one that holds a position that may be in the scope, or else the last.
   *
   * @param queueOf gives a batch's queue, or for a deleted one nothing
   */
  PlacedRun.Builder next(long position, Scope scope, LongFunction<String> queueOf) {
    int found = Arrays.binarySearch(positions, position);
    int place = found >= 0 ? found : ~found - 1;
    while (place < batches.length - 1
        && (positions[place + 1] == position || isOutside(place, scope))) {
      place++;
    }
    if (queues[place] == null && !scope.getQueue().isEmpty()) {
      queues[place] = queueOf.apply(batches[place]);
    }
    FieldCursor field = new FieldCursor(bytes, fields[place]);
    var run = unsafeWrap(bytes, field.body(), field.end() - field.body());
    return PlacedRun.newBuilder()
        .setPosition(positions[place])
        .setJobs((int) (positions[place + 1] - positions[place]))
        .setRun(Codecs.parse(JournalRun.parser(), run));
  }

  private boolean isOutside(int place, Scope scope) {
    String queue = queues[place];
    return (scope.getBatch() != 0 && scope.getBatch() != batches[place])
        || (queue != null && !scope.getQueue().isEmpty() && !scope.getQueue().equals(queue));
  }
}
