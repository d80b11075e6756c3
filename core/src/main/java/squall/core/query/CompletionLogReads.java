package squall.core.query;

import java.util.Iterator;
import org.jspecify.annotations.Nullable;
import squall.core.proto.FollowQueries;
import squall.core.proto.FollowQuery;
import squall.core.proto.QueryReply;
import squall.core.state.PartitionView;

/** Several followers' reads of the journal, one after another. The first is always answered. */
final class CompletionLogReads extends Read {
  /** No further read begins once the reply has this much. */
  private static final int REPLY_BYTES = 1 << 20;

  private final PartitionView state;
  private final RowFilters rowFilters;
  private final Iterator<FollowQuery> queries;
  private @Nullable Read inHand;
  private long bytes;

  CompletionLogReads(PartitionView state, RowFilters rowFilters, FollowQueries asked) {
    this.state = state;
    this.rowFilters = rowFilters;
    queries = asked.getQueriesList().iterator();
  }

  @Override
  boolean advance() {
    if (inHand == null) {
      if (!queries.hasNext() || bytes >= REPLY_BYTES) {
        return false;
      }
      inHand = new CompletionLogRead(state, rowFilters, queries.next());
    }
    if (!inHand.step()) {
      take(inHand);
    }
    return true;
  }

  @Override
  boolean stop() {
    Read read = inHand;
    if (read != null) {
      var _ = read.stepAndStop();
      take(read);
    }
    return true;
  }

  private void take(Read done) {
    QueryReply one = done.finish().build();
    reply.addReplies(one);
    bytes += one.getSerializedSize();
    inHand = null;
  }
}
