package squall.rig.check;

import java.util.List;
import java.util.random.RandomGenerator;

/** Text like a test's log, which compresses about four times. */
final class LogText {
  private static final List<String> MESSAGES =
      List.of(
          " INFO  [storage.replication] segment sealed and copied to all replicas, offset=",
          " DEBUG [net.transport] request sent to the device under test, awaiting reply id=",
          " INFO  [suite.runner] step passed, and its fixtures were torn down, elapsed_us=",
          " WARN  [firmware.flash] block was read back slowly and will be checked again, lba=",
          " DEBUG [suite.fixture] temporary folder made under /mnt/scratch/artifacts/case-");

  private LogText() {}

  static String of(RandomGenerator random, int length) {
    StringBuilder text = new StringBuilder(length + 128);
    for (long micros = random.nextLong(1L << 40); text.length() < length; ) {
      micros += random.nextInt(100_000);
      text.append(micros)
          .append(MESSAGES.get(random.nextInt(MESSAGES.size())))
          .append(Long.toHexString(random.nextLong() >>> 8))
          .append('\n');
    }
    return text.substring(0, length);
  }
}
