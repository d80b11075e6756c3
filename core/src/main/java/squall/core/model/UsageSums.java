package squall.core.model;

import com.google.common.math.LongMath;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import squall.api.Limits;
import squall.core.proto.UsageEntry;

/**
 * Slot time and jobs, by team and queue, in bounded room. Past its limit the smallest lose their
 * queue's name, so each team's total and that of all stay exact.
 */
public final class UsageSums {
  /** Either may be empty. */
  private record Account(String team, String queue) {}

  private static final Comparator<UsageEntry> LARGEST_FIRST =
      Comparator.comparingLong(UsageEntry::getSlotMs)
          .reversed()
          .thenComparing(UsageEntry::getTeam)
          .thenComparing(UsageEntry::getQueue);

  private final Map<Account, UsageEntry.Builder> sums = new HashMap<>();
  private final int maxQueues;

  public UsageSums(int maxQueues) {
    this.maxQueues = maxQueues;
  }

  public void add(UsageEntry entry) {
    add(entry.getTeam(), entry.getQueue(), entry);
  }

  /** Adds an entry's figures under other names. */
  public void add(String team, String queue, UsageEntry entry) {
    merge(new Account(team, queue), entry);
    if (sums.size() > 2 * maxQueues + Limits.TEAMS) {
      fold();
    }
  }

  /** Largest first. */
  public List<UsageEntry> entries() {
    if (sums.size() > maxQueues) {
      fold();
    }
    return sorted().toList();
  }

  private void merge(Account account, UsageEntry entry) {
    UsageEntry.Builder sum =
        sums.computeIfAbsent(
            account, it -> UsageEntry.newBuilder().setTeam(it.team).setQueue(it.queue));
    sum.setSlotMs(LongMath.saturatedAdd(sum.getSlotMs(), entry.getSlotMs()));
    sum.setJobs(sum.getJobs() + entry.getJobs());
  }

  private void fold() {
    for (UsageEntry small :
        sorted().filter(it -> !it.getQueue().isEmpty()).skip(maxQueues).toList()) {
      sums.remove(new Account(small.getTeam(), small.getQueue()));
      merge(new Account(small.getTeam(), ""), small);
    }
  }

  private Stream<UsageEntry> sorted() {
    return sums.values().stream().map(UsageEntry.Builder::build).sorted(LARGEST_FIRST);
  }
}
