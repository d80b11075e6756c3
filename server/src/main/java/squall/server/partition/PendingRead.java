package squall.server.partition;

import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import squall.core.Partition;
import squall.core.proto.Query;
import squall.core.proto.QueryReply;
import squall.core.query.Read;

/** A query that a replica has yet to answer. The replica's loop owns it. */
final class PendingRead {
  final long arrivedMs;
  private final Partition partition;
  private final Query query;
  private final Consumer<QueryReply.Builder> answer;
  private @Nullable Read read;

  PendingRead(
      Partition partition, Query query, long arrivedMs, Consumer<QueryReply.Builder> answer) {
    this.partition = partition;
    this.query = query;
    this.arrivedMs = arrivedMs;
    this.answer = answer;
  }

  boolean isOf(Partition replica) {
    return partition.equals(replica);
  }

  /** Returns false once it has answered. If it is late, it does so as soon as it can. */
  boolean step(boolean late) {
    QueryReply.Builder reply;
    try {
      read = read != null ? read : partition.read(query);
      if (late ? read.stepAndStop() : read.step()) {
        return true;
      }
      reply = read.finish();
    } catch (RuntimeException e) {
      PartitionMachine.replyFailed(e);
      reply = QueryReply.newBuilder().setFailed(true);
    }
    answer.accept(reply);
    return false;
  }

  /** Answers now, with as little work as it can. */
  void finish() {
    while (step(true)) {}
  }
}
