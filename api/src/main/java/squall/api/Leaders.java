package squall.api;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Splitter;
import com.google.common.hash.Hashing;
import com.google.common.primitives.Ints;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;

/**
 * Which server leads each partition, so that a busy client can save a hop. It is only a hint: any
 * server passes any call on. As text it is the number of partitions and then each server's, such as
 * {@code 3 https://a:7400=0,2 https://b:7400=1}.
 *
 * @param urls by partition, and empty for one that has no leader
 * @param servers those that lead any partition, and so are known to be well
 */
public record Leaders(List<String> urls, Set<String> servers) {
  public static final Leaders UNKNOWN = new Leaders(List.of());

  /** The name of the HTTP header that asks for them, and of the one that tells them. */
  public static final String HEADER = "squall-leaders";

  private static final int MOST_PARTITIONS = 1 << 10;

  /** In the number of a job's ID, above its home partition: it is of a sweep that is spread. */
  private static final long SPREAD_SWEEP = 3 << 10;

  public Leaders(List<String> urls) {
    this(urls, urls.stream().filter(url -> !url.isEmpty()).collect(Collectors.toSet()));
  }

  /** Only the servers, which give no reason to connect to any: {@code 0 https://a:7400=}. */
  public Leaders withoutPartitions() {
    return new Leaders(List.of(), servers);
  }

  /** Text that is malformed tells of none. */
  public static Leaders parse(String text) {
    List<String> words = Splitter.on(' ').splitToList(text);
    try {
      int count = Math.min(MOST_PARTITIONS, Integer.parseInt(words.get(0)));
      List<String> urls = new ArrayList<>(Collections.nCopies(count, ""));
      Set<String> servers = new HashSet<>();
      for (String word : words.subList(1, words.size())) {
        int end = word.lastIndexOf('=');
        servers.add(word.substring(0, end));
        for (String partition :
            Splitter.on(',').omitEmptyStrings().split(word.substring(end + 1))) {
          urls.set(Integer.parseInt(partition), word.substring(0, end));
        }
      }
      return new Leaders(urls, servers);
    } catch (IllegalArgumentException | IndexOutOfBoundsException e) {
      return UNKNOWN;
    }
  }

  /** The URL of the server that saves a submission with this key, or nothing. */
  public String ofKey(String key) {
    if (urls.isEmpty() || key.isEmpty()) {
      return "";
    }
    byte[] hash = Hashing.sha256().hashBytes(("submit\0" + key).getBytes(UTF_8)).asBytes();
    return urls.get(Math.floorMod(Ints.fromByteArray(hash), urls.size()));
  }

  /** The URL of the server that reads a job, or nothing. */
  public String ofJob(String id) {
    int end = Math.max(id.indexOf('-'), id.indexOf(':'));
    if (urls.isEmpty() || end < 1) {
      return "";
    }
    try {
      long number = Long.parseLong(id, 1, end, Character.MAX_RADIX);
      int page =
          (number & SPREAD_SWEEP) == SPREAD_SWEEP
              ? Math.floorDiv(
                  Integer.parseInt(id, end + 1, id.length(), 10) - 1, Limits.ROWS_IN_PAGE)
              : 0;
      return urls.get(Math.floorMod((number & (MOST_PARTITIONS - 1)) + page, urls.size()));
    } catch (NumberFormatException e) {
      return "";
    }
  }

  @Override
  public String toString() {
    Map<String, List<String>> led = new TreeMap<>();
    servers.forEach(url -> led.put(url, new ArrayList<>()));
    for (int partition = 0; partition < urls.size(); partition++) {
      led.computeIfAbsent(urls.get(partition), url -> new ArrayList<>()).add("" + partition);
    }
    led.remove("");
    return led.entrySet().stream()
        .map(server -> " " + server.getKey() + "=" + String.join(",", server.getValue()))
        .collect(Collectors.joining("", "" + urls.size(), ""));
  }
}
