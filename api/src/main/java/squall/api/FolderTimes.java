package squall.api;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Folders keep their times as files do, since a target of make may be one. The maps here lead from
 * a folder's path, which is "" for the top, to a `written_ns`.
 */
public final class FolderTimes {
  private FolderTimes() {}

  /** The folders that a path lies in, innermost first. One that ends with "/" lies in itself. */
  public static List<String> above(String path) {
    List<String> folders = new ArrayList<>();
    for (int end = path.lastIndexOf('/'); end > 0; end = path.lastIndexOf('/', end - 1)) {
      folders.add(path.substring(0, end));
    }
    folders.add("");
    return folders;
  }

  /** Notes each folder's time with the first of the files in it. */
  public static List<StoredFile> attach(List<StoredFile> sorted, Map<String, Long> times) {
    Set<String> seen = new HashSet<>();
    List<StoredFile> files = new ArrayList<>();
    for (StoredFile file : sorted) {
      List<Long> ns = new ArrayList<>();
      for (String folder : above(file.getPath())) {
        if (seen.add(folder)) {
          ns.add(times.getOrDefault(folder, 0L));
        }
      }
      while (!ns.isEmpty() && ns.get(ns.size() - 1) == 0) {
        ns.remove(ns.size() - 1);
      }
      files.add(file.toBuilder().addAllFoldersWrittenNs(ns).build());
    }
    return files;
  }

  /** Of every folder that these lie in. */
  public static Map<String, Long> of(List<StoredFile> files) {
    Map<String, Long> times = new HashMap<>();
    for (StoredFile file : files) {
      List<String> folders = above(file.getPath());
      for (int up = 0; up < folders.size(); up++) {
        long ns = up < file.getFoldersWrittenNsCount() ? file.getFoldersWrittenNs(up) : 0;
        times.merge(folders.get(up), ns, Math::max);
      }
    }
    return times;
  }

  /** Of every folder that is shipped, or that a shipped file lies in, but for the top. */
  public static Map<String, Long> of(Files shipped) {
    Map<String, Long> times = new HashMap<>();
    shipped.getFoldersList().forEach(folder -> times.put(folder, 0L));
    for (String path : ShippedPaths.of(shipped)) {
      above(path).forEach(folder -> times.put(folder, 0L));
    }
    times.remove("");
    shipped.getFolderTimesList().forEach(it -> times.replace(it.getPath(), it.getWrittenNs()));
    return times;
  }

  /** For `folder_times`: those that are known, sorted by path. */
  public static List<FolderTime> list(Map<String, Long> times) {
    return times.entrySet().stream()
        .filter(it -> it.getValue() != 0)
        .sorted(Map.Entry.comparingByKey())
        .map(it -> FolderTime.newBuilder().setPath(it.getKey()).setWrittenNs(it.getValue()).build())
        .toList();
  }
}
