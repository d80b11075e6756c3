package squall.server.resources;

import java.util.BitSet;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import squall.server.FrontParts;

/**
 * Stops grants in the partitions whose disks have only room enough for running jobs to end, and for
 * finished work to be deleted. The front's loop owns it.
 */
public record Disks(FrontParts parts) {
  private static final int ROUND_MS = 200;

  /** Looks at the disks, now and from now on. */
  public void start() {
    BitSet stopped = new BitSet();
    Set<String> servers = new TreeSet<>();
    for (int partition = 0; partition < parts.partitions().count(); partition++) {
      List<String> cramped = parts.cluster().crampedDisks(partition);
      stopped.set(partition, !cramped.isEmpty());
      servers.addAll(cramped);
    }
    parts.board().stopForDisks(stopped, stopped.isEmpty() ? null : describe(stopped, servers));
    parts.loop().schedule(ROUND_MS, this::start);
  }

  private String describe(BitSet stopped, Set<String> servers) {
    int all = parts.partitions().count();
    return ("The disk is down to half its reserve at %s, so no job starts%s. Delete finished work,"
            + " or free or add space there.")
        .formatted(
            String.join(", ", servers),
            stopped.cardinality() == all
                ? ""
                : " in %d of %d partitions".formatted(stopped.cardinality(), all));
  }
}
