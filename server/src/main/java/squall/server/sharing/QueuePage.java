package squall.server.sharing;

import static java.util.Comparator.comparingLong;

import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import squall.api.Limits;
import squall.api.ListQueuesReply;
import squall.api.ListQueuesRequest;
import squall.api.Queue;
import squall.server.board.QueueView;
import squall.server.jobs.input.Checks;
import squall.server.jobs.input.Cursor;

/** Picks one page of queues, busiest first, in one walk and in memory for just that page. */
final class QueuePage {
  private static final int DEFAULT_SIZE = 100;

  private static final Comparator<Rank> BUSIEST_FIRST =
      comparingLong(Rank::runningSlots)
          .thenComparingLong(Rank::unfinished)
          .reversed()
          .thenComparing(Rank::name);

  private final int size;
  private final String search;
  private final @Nullable Rank after;
  private final TreeMap<Rank, QueueView> chosen = new TreeMap<>(BUSIEST_FIRST);
  private int total;
  private boolean hasMore;

  /** A queue's place in the order. That of a page's last queue is the token of the next page. */
  private record Rank(long runningSlots, long unfinished, String name) {
    static Rank of(String token) {
      int split = token.indexOf('~');
      if (split < 1) {
        throw Cursor.foreign(token);
      }
      long[] counts = Cursor.QUEUES.decode(token.substring(0, split), 2);
      return new Rank(counts[0], counts[1], token.substring(split + 1));
    }

    String token() {
      return Cursor.QUEUES.encode(runningSlots, unfinished) + "~" + name;
    }
  }

  /** Refuses a bad request. */
  QueuePage(ListQueuesRequest request) {
    Checks.name("`search`", request.getSearch());
    size = Checks.pageSize(request.getLimit(), DEFAULT_SIZE, Limits.ITEMS_IN_CALL);
    search = request.getSearch().toLowerCase(Locale.ROOT);
    after = request.getPageToken().isEmpty() ? null : Rank.of(request.getPageToken());
  }

  ListQueuesReply pick(Stream<QueueView> queues, Function<QueueView, Queue> describe) {
    queues
        .filter(queue -> search.isEmpty() || queue.name().toLowerCase(Locale.ROOT).contains(search))
        .forEach(this::offer);
    List<Queue> page = chosen.values().stream().map(describe).toList();
    return ListQueuesReply.newBuilder()
        .addAllQueues(page)
        .setTotal(total)
        .setNextPageToken(hasMore ? chosen.lastKey().token() : "")
        .build();
  }

  private void offer(QueueView queue) {
    total++;
    Rank rank = new Rank(queue.runningSlots(), queue.unfinished(), queue.name());
    if (after != null && BUSIEST_FIRST.compare(rank, after) <= 0) {
      return;
    }
    hasMore = chosen.size() == size;
    if (!hasMore || BUSIEST_FIRST.compare(rank, chosen.lastKey()) < 0) {
      chosen.put(rank, queue);
      if (hasMore) {
        chosen.pollLastEntry();
      }
    }
  }
}
