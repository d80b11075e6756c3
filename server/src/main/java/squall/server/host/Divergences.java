package squall.server.host;

import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.atomic.LongAdder;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import squall.core.state.StateHashes.Comparison;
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
      String problem = describe(partition, comparison);
      problems.put(partition, problem);
      LOG.error("{}", problem);
    }
  }

  /** A server that replays its log after a restart meets the hashes of its own earlier run. */
  private String describe(int partition, Comparison comparison) {
    String who =
        comparison.leader().equals(server)
            ? "Server %s now holds different data than before its restart".formatted(server)
            : "Servers %s and %s hold different data".formatted(server, comparison.leader());
    return ("%s for partition %d, as of entry %d. Stop the server that differs from all the"
            + " others, move its data folder aside, and start it again.")
        .formatted(who, partition, comparison.index());
  }

  List<String> problems() {
    return List.copyOf(problems.values());
  }

  long checks() {
    return checks.sum();
  }
}
