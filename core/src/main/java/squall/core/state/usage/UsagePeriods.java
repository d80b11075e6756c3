package squall.core.state.usage;

import java.util.List;
import java.util.NavigableSet;
import java.util.TreeSet;
import squall.core.model.Codecs;
import squall.core.model.Store;
import squall.core.model.UsageSums;
import squall.core.proto.UsageEntry;
import squall.core.proto.UsagePeriod;
import squall.core.state.TableKeys;

/**
 * The stored usage of the latest hours, or days, that had any. They are kept by their count and not
 * their age, so a clock that jumps ahead erases nothing.
 */
final class UsagePeriods {
  private static final int NAMES_IN_PERIOD = 2_000;

  private final Store store;
  private final char unit;
  private final int kept;
  final NavigableSet<Long> numbers;

  UsagePeriods(Store store, char unit, int kept, List<Long> numbers) {
    this.store = store;
    this.unit = unit;
    this.kept = kept;
    this.numbers = new TreeSet<>(numbers);
  }

  List<UsageEntry> read(long number) {
    byte[] stored = store.get(TableKeys.usage(unit, number));
    return stored == null ? List.of() : Codecs.parse(UsagePeriod.parser(), stored).getEntriesList();
  }

  void add(long number, List<UsageEntry> entries) {
    UsageSums sums = new UsageSums(NAMES_IN_PERIOD);
    read(number).forEach(sums::add);
    entries.forEach(sums::add);
    UsagePeriod period = UsagePeriod.newBuilder().addAllEntries(sums.entries()).build();
    store.put(TableKeys.usage(unit, number), period.toByteArray());
    if (numbers.add(number) && numbers.size() > kept) {
      store.delete(TableKeys.usage(unit, numbers.removeFirst()));
    }
  }
}
