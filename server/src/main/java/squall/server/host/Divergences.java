package squall.server.host;

import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.atomic.LongAdder;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import squall.core.Partition.Comparison;
import squall.server.partition.Comparisons;

/**
 * The partitions whose copy here has differed from a leader's since this server started. Checks
 * take samples, so a later match clears nothing. Any thread may call.
 */
public final class Divergences implements Comparisons {
  private static final Logger LOG = LoggerFactory.getLogger(Divergences.class);

  private final String server;
  private final Map<Integer, String> problems = new ConcurrentSkipListMap<>();
  private final LongAdder checks = new LongAdder();

  public Divergences(String server) {
    this.server = server;
  }

  @Override
  public String server() {
    return server;
  }

  @Override
  public void compared(int partition, Comparison comparison) {
    checks.increment();
    if (!comparison.equal() && !problems.containsKey(partition)) {
      String problem =
          ("Servers %s and %s hold different data for partition %d, as of entry %d. If one server"
                  + " differs from all the others, stop it, move its data folder aside and start"
                  + " it again. Keep that folder for a bug report.")
              .formatted(server, comparison.leader(), partition, comparison.index());
      problems.put(partition, problem);
      LOG.error("{}", problem);
    }
  }

  List<String> problems() {
    return List.copyOf(problems.values());
  }

  long checks() {
    return checks.sum();
  }
}
