package squall.core.query;

import java.util.Iterator;
import squall.api.Limits;
import squall.core.model.UsageSums;
import squall.core.proto.UsageEntry;
import squall.core.proto.UsageQuery;
import squall.core.state.PartitionView;

/** Adds up usage, a period at a step. */
final class UsageRead extends Read {
  private final PartitionView state;
  private final UsageQuery query;
  private final Iterator<Long> periods;
  private final UsageSums sums = new UsageSums(Limits.USAGE_ROWS);

  UsageRead(PartitionView state, UsageQuery query) {
    this.state = state;
    this.query = query;
    periods = state.usagePeriods(query).iterator();
  }

  @Override
  boolean advance() {
    if (!periods.hasNext()) {
      reply.addAllUsage(sums.entries()).setUsageBy(query.getBy());
      reply.setUnchargedCost(state.unchargedCost());
      return false;
    }
    for (UsageEntry entry : state.usage(query, periods.next())) {
      if (query.getByQueue() || entry.getTeam().isEmpty()) {
        sums.add("", entry.getName(), entry);
      } else {
        sums.add(entry.getTeam(), "", entry);
      }
    }
    return true;
  }
}
