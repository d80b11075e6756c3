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
 * Usage by team and name, in bounded room. Past its limit the smallest lose their name, so each
 * team's total and that of all stay exact.
 */
public final class UsageSums {
  /** Either may be empty. */
  private record Account(String team, String name) {}

  private static final Comparator<UsageEntry> LARGEST_FIRST =
      Comparator.comparingLong(UsageEntry::getSlotMs)
          .reversed()
          .thenComparing(UsageEntry::getTeam)
          .thenComparing(UsageEntry::getName);

  private final Map<Account, UsageEntry.Builder> sums = new HashMap<>();
  private final int maxNames;

  public UsageSums(int maxNames) {
    this.maxNames = maxNames;
  }

  public void add(UsageEntry entry) {
    add(entry.getTeam(), entry.getName(), entry);
  }

  /** Adds an entry's figures under other names. */
  public void add(String team, String name, UsageEntry entry) {
    merge(new Account(team, name), entry);
    if (sums.size() > 2 * maxNames + Limits.TEAMS) {
      fold();
    }
  }

  /** Largest first. */
  public List<UsageEntry> entries() {
    if (sums.size() > maxNames) {
      fold();
    }
    return sorted().toList();
  }

  private void merge(Account account, UsageEntry entry) {
    UsageEntry.Builder sum =
        sums.computeIfAbsent(
            account, it -> UsageEntry.newBuilder().setTeam(it.team).setName(it.name));
    sum.setSlotMs(LongMath.saturatedAdd(sum.getSlotMs(), entry.getSlotMs()));
    sum.setLostSlotMs(LongMath.saturatedAdd(sum.getLostSlotMs(), entry.getLostSlotMs()));
    sum.setCost(sum.getCost() + entry.getCost());
    sum.setJobs(sum.getJobs() + entry.getJobs());
  }

  private void fold() {
    for (UsageEntry small :
        sorted().filter(it -> !it.getName().isEmpty()).skip(maxNames).toList()) {
      sums.remove(new Account(small.getTeam(), small.getName()));
      merge(new Account(small.getTeam(), ""), small);
    }
  }

  private Stream<UsageEntry> sorted() {
    return sums.values().stream().map(UsageEntry.Builder::build).sorted(LARGEST_FIRST);
  }
}
