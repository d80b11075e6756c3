package squall.server.partition;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import squall.core.Partition;
import squall.core.proto.HintsQuery;
import squall.core.proto.Query;
import squall.platform.Loop;

/**
 * The questions for hints that fronts have left with a leader. News answers them at once. Other
 * answers leave at round times of the clock, so that those of all partitions share their messages.
 * The replica's loop owns it.
 */
final class HeldHints {
  /** A question is answered this often if nothing changes, to show that the leader is there. */
  private static final int UNCHANGED_EVERY_MS = 1_500;

  /** A disk that fills or is freed is news too, though no entry brings it. */
  private static final int DISK_EVERY_MS = 100;

  private record Held(Query query, Consumer<ByteString> answer, long sinceMs) {}

  private final Partition partition;
  private final Loop loop;
  private final BooleanSupplier diskShort;
  private final BiConsumer<Query, Consumer<ByteString>> answerer;
  private final List<Held> held = new ArrayList<>();
  private long reviewAtMs = Long.MAX_VALUE;

  HeldHints(
      Partition partition,
      Loop loop,
      BooleanSupplier diskShort,
      BiConsumer<Query, Consumer<ByteString>> answerer) {
    this.partition = partition;
    this.loop = loop;
    this.diskShort = diskShort;
    this.answerer = answerer;
  }

  void add(Query query, Consumer<ByteString> answer) {
    held.add(new Held(query, answer, loop.nowMs()));
    review();
  }

  /** Answers those that are due. */
  void review() {
    if (held.isEmpty()) {
      return;
    }
    long nowMs = loop.nowMs();
    long wallAheadMs = loop.wallMs() - nowMs;
    long nextMs = roundTimeAfter(nowMs, DISK_EVERY_MS, wallAheadMs);
    for (Held question : List.copyOf(held)) {
      int everyMs = everyMs(question.query.getHints());
      long dueMs = everyMs == 0 ? nowMs : roundTimeAfter(question.sinceMs, everyMs, wallAheadMs);
      if (dueMs <= nowMs) {
        held.remove(question);
        answerer.accept(question.query, question.answer);
      } else {
        nextMs = Math.min(nextMs, dueMs);
      }
    }
    reviewAt(nextMs);
  }

  void answerAll() {
    held.forEach(question -> answerer.accept(question.query, question.answer));
    held.clear();
  }

  private int everyMs(HintsQuery asked) {
    if (partition.hintsHaveNewsAfter(asked.getSince())
        || asked.getDiskShort() != diskShort.getAsBoolean()) {
      return 0;
    }
    return partition.hintsChangedAfter(asked.getSince())
        ? asked.getCountsEveryMs()
        : UNCHANGED_EVERY_MS;
  }

  private void reviewAt(long atMs) {
    if (atMs < reviewAtMs) {
      reviewAtMs = atMs;
      loop.schedule(
          atMs - loop.nowMs(),
          () -> {
            if (reviewAtMs == atMs) {
              reviewAtMs = Long.MAX_VALUE;
              review();
            }
          });
    }
  }

  private static long roundTimeAfter(long ms, int everyMs, long wallAheadMs) {
    return ms + everyMs - Math.floorMod(ms + wallAheadMs, everyMs);
  }
}
