package squall.rig.fill;

import java.util.List;
import java.util.Locale;
import squall.rig.bench.JsonLine;

/**
 * What a fill measured. Sizes are those of the largest server, and times are in milliseconds.
 *
 * @param growth after each step of the fill
 * @param restartMs from a killed server's new start until it has caught up, once for each kill
 * @param rebuildMs the same with an emptied disk, or 0 if that was not tried
 * @param countMs for counting all jobs by state
 */
public record Findings(
    List<Size> growth,
    List<Speed> empty,
    List<Speed> full,
    List<Long> restartMs,
    long rebuildMs,
    long countMs,
    Size last)
    implements JsonLine {

  /** {@code textBytes} are the commands and outputs, before the store compresses them. */
  public record Size(
      long records, long waiting, long textBytes, long storeBytes, long logBytes, long rssBytes) {
    String describe() {
      return String.format(
          Locale.ROOT,
          "%,d records, %,d waiting: %.1f bytes stored for each, of %.1f of text;"
              + " log %,d MiB, resident %,d MiB",
          records,
          waiting,
          (double) storeBytes / records,
          (double) textBytes / records,
          logBytes >> 20,
          rssBytes >> 20);
    }
  }

  /** Jobs a second. A grant includes the job's result. */
  public record Speed(long submit, long grant, long status) {
    String describe() {
      return String.format(
          Locale.ROOT, "%,d submitted, %,d granted and %,d read a second", submit, grant, status);
    }
  }
}
