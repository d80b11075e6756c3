package squall.api;

import com.google.common.collect.LinkedListMultimap;
import com.google.common.collect.ListMultimap;
import com.google.protobuf.ByteString;
import java.io.IOException;
import java.io.InputStream;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** What a job will find in its folder: its shipped files, and those of its uploaded inputs. */
public final class GivenFiles {
  private static final int BYTES_READ = 256 << 10;

  public interface Content {
    InputStream open() throws IOException;
  }

  /** A file that a word of a script may mean. */
  public record Candidate(String path, boolean executable, boolean isOfInput, Content content) {
    /** Its start, unless it is binary or cannot be read from here. */
    public Optional<Script> readText() {
      return readScript(true)
          .map(it -> Script.read(it, false))
          .filter(it -> it.text().indexOf('\0') < 0);
    }

    /** Empty if it cannot be read from here, or is no script and no shell reads it. */
    Optional<File> readScript(boolean isForShell) {
      try (InputStream in = content.open()) {
        ByteString head = ByteString.copyFrom(in.readNBytes(Script.HEAD_BYTES));
        File.Builder file = File.newBuilder().setPath(path).setExecutable(executable).setData(head);
        if (!isForShell && Script.of(file.build()).isEmpty()) {
          return Optional.empty();
        }
        return Optional.of(
            file.setData(head.concat(ByteString.copyFrom(in.readNBytes(BYTES_READ)))).build());
      } catch (IOException e) {
        return Optional.empty();
      }
    }
  }

  private final NavigableMap<String, List<Candidate>> byPath = new TreeMap<>();
  private final ListMultimap<String, Candidate> byName = LinkedListMultimap.create();
  boolean mayShareDisk = true;

  /** Several of the inputs' files have one path if each row finds another there. */
  public GivenFiles(Files shipped, List<Candidate> ofInputs) {
    for (File file : shipped.getFilesList()) {
      add(new Candidate(file.getPath(), file.getExecutable(), false, file.getData()::newInput));
    }
    ofInputs.forEach(this::add);
  }

  /** The same where this machine's own disk is not the submitter's. */
  public static GivenFiles withNoDisk(Files shipped, List<Candidate> ofInputs) {
    GivenFiles files = new GivenFiles(shipped, ofInputs);
    files.mayShareDisk = false;
    return files;
  }

  private void add(Candidate file) {
    byPath.computeIfAbsent(file.path(), path -> new ArrayList<>()).add(file);
    byName.put(lastPart(file.path()), file);
  }

  /** A quick test: false only if no file's path ends with this one, which has no "*". */
  boolean mayHave(String path) {
    return byName.containsKey(lastPart(path));
  }

  /** In a path, "*" stands for anything but a slash. */
  List<Candidate> at(String path) {
    return path.contains("*")
        ? matching(path, glob("", path, "")).toList()
        : byPath.getOrDefault(path, List.of());
  }

  boolean hasFolder(String path) {
    return matching(path + "/", glob("", path, "/.*")).findAny().isPresent();
  }

  /** Those that would be at that path, seen from any folder. */
  List<Candidate> endingWith(String path) {
    String name = lastPart(path);
    List<Candidate> alike = name.contains("*") ? List.copyOf(byName.values()) : byName.get(name);
    if (alike.isEmpty()) {
      return alike;
    }
    Predicate<String> matches = glob("(?:.*/)?", path, "");
    return alike.stream().filter(it -> matches.test(it.path())).toList();
  }

  private Stream<Candidate> matching(String path, Predicate<String> matches) {
    String start = path.contains("*") ? path.substring(0, path.indexOf('*')) : path;
    return byPath.subMap(start, start + Character.MAX_VALUE).values().stream()
        .flatMap(List::stream)
        .filter(it -> matches.test(it.path()));
  }

  /** What comes before and after it are regular expressions. Only its last "*" backtracks. */
  static Predicate<String> glob(String before, String path, String after) {
    String[] pieces = path.split("\\*", -1);
    StringBuilder all = new StringBuilder(before).append(Pattern.quote(pieces[0]));
    for (int i = 1; i < pieces.length; i++) {
      String piece = "[^/]*?" + Pattern.quote(pieces[i]);
      all.append(i < pieces.length - 1 ? "(?>" + piece + ")" : piece);
    }
    return Pattern.compile(all + after).asMatchPredicate();
  }

  static String lastPart(String path) {
    return path.substring(path.lastIndexOf('/') + 1);
  }
}
