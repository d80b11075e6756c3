package squall.core.state.usage;

import com.google.common.collect.Iterables;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.TreeSet;
import squall.api.Limits;
import squall.core.model.Store;
import squall.core.proto.StoredAdvance;
import squall.core.proto.StoredLedger;
import squall.core.proto.UsageEntry;
import squall.core.proto.UsageQuery;

/** All usage, added up in one way: by queue, by sweep or by submitter. */
final class Ledger {
  private static final int HOURS_IN_DAY = 24;

  private final UsagePeriods hours;
  private final UsagePeriods days;

  /** Those with running attempts, or with usage that the store lacks. */
  private final Map<String, Account> accounts = new HashMap<>();

  /** {@code hourKey} and {@code dayKey} tell its periods from other ledgers' in the store. */
  Ledger(Store store, char hourKey, char dayKey, StoredLedger stored) {
    hours = new UsagePeriods(store, hourKey, Limits.USAGE_HOURS + 1, stored.getHoursList());
    days = new UsagePeriods(store, dayKey, Limits.USAGE_DAYS + 1, stored.getDaysList());
    stored.getAdvancesList().forEach(it -> accounts.put(it.getName(), new Account(it)));
    stored.getUnfiledList().forEach(it -> open(it.getName()).unfiled = it.toBuilder());
  }

  StoredLedger encode() {
    return StoredLedger.newBuilder()
        .addAllUnfiled(unfiled())
        .addAllHours(hours.numbers)
        .addAllDays(days.numbers)
        .addAllAdvances(
            accounts.values().stream()
                .filter(Account::hasAdvance)
                .map(Account::encodeAdvance)
                .sorted(Comparator.comparing(StoredAdvance::getName))
                .toList())
        .build();
  }

  /** It stays the same object for as long as it has running attempts. */
  Account open(String name) {
    return accounts.computeIfAbsent(
        name, _ -> new Account(StoredAdvance.newBuilder().setName(name).build()));
  }

  Collection<Account> accounts() {
    return accounts.values();
  }

  long countUnfiled() {
    return accounts.values().stream().filter(account -> account.unfiled != null).count();
  }

  /** Moves what it holds to the store, as usage of that hour. */
  void file(long hour) {
    List<UsageEntry> entries = unfiled();
    if (!entries.isEmpty()) {
      hours.add(hour, entries);
      days.add(hour / HOURS_IN_DAY, entries);
    }
    accounts.values().removeIf(account -> !account.isRunning());
    accounts.values().forEach(account -> account.unfiled = null);
  }

  /** Those from the one that a query names, which may have usage. */
  List<Long> periods(UsageQuery query, long hour) {
    NavigableSet<Long> all = new TreeSet<>((query.getInDays() ? days : hours).numbers);
    all.add(period(query, hour));
    return List.copyOf(all.tailSet(query.getFrom()));
  }

  Iterable<UsageEntry> read(UsageQuery query, long period, long hour) {
    List<UsageEntry> filed = (query.getInDays() ? days : hours).read(period);
    return period == period(query, hour) ? Iterables.concat(filed, unfiled()) : filed;
  }

  private static long period(UsageQuery query, long hour) {
    return query.getInDays() ? hour / HOURS_IN_DAY : hour;
  }

  private List<UsageEntry> unfiled() {
    return accounts.values().stream()
        .map(account -> account.unfiled)
        .filter(Objects::nonNull)
        .map(UsageEntry.Builder::build)
        .sorted(Comparator.comparing(UsageEntry::getName))
        .toList();
  }
}
