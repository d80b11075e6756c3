package squall.server.fleet;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.protobuf.ByteString;
import org.jspecify.annotations.Nullable;
import squall.replication.Receipt;
import squall.server.FrontParts;
import squall.server.board.Board;

/**
 * Adds up connected machines' time. Every server counts it for the whole cluster, and takes the
 * highest count that it hears. One saves it now and then, for when all servers stop at once.
 */
public final class MachineTime {
  private static final String SETTING = "fleet/machine-ms";
  private static final int SAVE_MS = 30_000;

  /** A server that was paused does not know who was connected meanwhile. */
  private static final int LONGEST_STEP_MS = 10_000;

  private final FrontParts parts;
  private long machineMs;
  private long countedAtMs;
  private long savedAtMs;

  public MachineTime(FrontParts parts) {
    this.parts = parts;
  }

  public long machineMs() {
    return machineMs;
  }

  public double hours() {
    return machineMs / 3_600_000.0;
  }

  /** Takes a census, and the highest count that came with it. */
  public void count(int machines, long heardMachineMs) {
    long nowMs = parts.loop().nowMs();
    machineMs += machines * (countedAtMs == 0 ? 0 : Math.min(nowMs - countedAtMs, LONGEST_STEP_MS));
    countedAtMs = nowMs;
    ByteString saved = parts.cluster().settings().get(SETTING);
    machineMs = Math.max(machineMs, Math.max(heardMachineMs, parse(saved)));
    boolean isDue = savedAtMs == 0 || nowMs - savedAtMs >= SAVE_MS;
    if (isDue && machineMs > parse(saved) && parts.cluster().leadsHere(Board.POLICY_HOME)) {
      savedAtMs = nowMs;
      ByteString value = ByteString.copyFrom(Long.toString(machineMs), UTF_8);
      // If this is lost, the next one makes up for it.
      parts.cluster().changeSetting(SETTING, saved, value, Receipt.NONE, parts.loop(), _ -> {});
    }
  }

  private static long parse(@Nullable ByteString saved) {
    return saved == null ? 0 : Long.parseLong(saved.toStringUtf8());
  }
}
