package squall.worker;

import java.time.Duration;
import java.util.List;
import java.util.Map;

/**
 * What a worker offers.
 *
 * @param memoryMib 0 means enough for any job
 * @param secrets the names of the secrets that it holds
 * @param idleExit how long it may hold no job before it leaves; zero means for ever
 */
public record Settings(
    String name,
    int slots,
    int memoryMib,
    Map<String, String> labels,
    List<String> secrets,
    Duration idleExit) {

  /** A worker with slots and nothing else. */
  public static Settings of(String name, int slots) {
    return new Settings(name, slots, 0, Map.of(), List.of(), Duration.ZERO);
  }
}
