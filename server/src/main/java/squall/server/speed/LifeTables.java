package squall.server.speed;

import it.unimi.dsi.fastutil.ints.Int2ObjectLinkedOpenHashMap;
import java.util.List;
import squall.api.SpeedReport;
import squall.server.proto.LifeTable;
import squall.server.proto.SpeedCensus;

/**
 * For each kind of job at one server's machines: how many have been through each class of {@link
 * Ages}, and how many of those ended there.
 */
public final class LifeTables {
  /** The kinds that were heard of least lately make way for new ones. */
  static final int MOST_KINDS = 1_024;

  /** However old they are, so many jobs are remembered in each class. */
  private static final double JOBS_KEPT = 200;

  private final Int2ObjectLinkedOpenHashMap<Table> byKind = new Int2ObjectLinkedOpenHashMap<>();

  private static final class Table {
    final double[] exposed = new double[Ages.CLASSES];
    final double[] ended = new double[Ages.CLASSES];
    int classes;

    /** A job that ends counts for the whole of its class, and one that runs on for its part. */
    void add(double from, double to, boolean hasEnded) {
      int last = (int) to;
      double until = hasEnded ? last + 1 : to;
      for (int age = (int) from; age <= last; age++) {
        exposed[age] += Math.min(until, age + 1) - Math.max(from, age);
      }
      ended[last] += hasEnded ? 1 : 0;
      classes = Math.max(classes, last + 1);
    }
  }

  /** Adds what a report tells for the first time. */
  public void add(SpeedReport report) {
    for (int i = 0; i < Lateness.jobsIn(report); i++) {
      long toldMs = Integer.toUnsignedLong(report.getToldMs(i));
      long ranMs = Integer.toUnsignedLong(report.getRanMs(i));
      if (toldMs < ranMs) {
        table(report.getKinds(i))
            .add(Ages.position((double) toldMs), Ages.position((double) ranMs), report.getEnded(i));
      }
    }
  }

  private Table table(int kind) {
    Table table = byKind.getAndMoveToLast(kind);
    if (table == null) {
      if (byKind.size() == MOST_KINDS) {
        byKind.removeFirst();
      }
      table = new Table();
      byKind.put(kind, table);
    }
    return table;
  }

  /**
   * Forgets each class at the pace of its own age. A job is then compared with those that started
   * at about its time, so a sweep whose later jobs are longer makes no machine look slow.
   */
  public void fade(long elapsedMs) {
    double[] kept = new double[Ages.CLASSES];
    for (int age = 0; age < kept.length; age++) {
      kept[age] = Math.exp(-elapsedMs / Ages.endMs(age));
    }
    for (Table table : byKind.values()) {
      for (int age = 0; age < table.classes; age++) {
        double share = Math.min(1, Math.max(kept[age], JOBS_KEPT / table.exposed[age]));
        table.exposed[age] *= share;
        table.ended[age] *= share;
      }
    }
  }

  public void addTo(SpeedCensus.Builder census, List<Integer> kinds) {
    for (int kind : kinds) {
      Table table = byKind.get(kind);
      if (table == null) {
        continue;
      }
      LifeTable.Builder sent = LifeTable.newBuilder().setKind(kind);
      for (int age = 0; age < table.classes; age++) {
        sent.addExposed((float) table.exposed[age]).addEnded((float) table.ended[age]);
      }
      census.addTables(sent);
    }
  }
}
