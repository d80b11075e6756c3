package squall.simulation;

import static java.util.Comparator.comparingInt;
import static java.util.stream.Collectors.joining;

import com.google.common.base.Splitter;
import com.google.common.collect.Maps;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * The product with a few edits to its source, which a file lists: lines that begin with "-" give an
 * old text, and those with "+" that follow them the new one. The old text must occur once in all
 * the product, apart from white space. No file or class is named, so code may move.
 */
record Variant(String name, List<Edit> edits) {
  private static final List<String> MODULES = List.of("core", "replication", "server", "worker");
  private static final Pattern EDIT = Pattern.compile("(?m)((?:^-.*\n)+)((?:^\\+.*\n)*)");

  record Edit(String before, String after) {
    Pattern pattern() {
      return Pattern.compile(words().map(Pattern::quote).collect(joining("\\s*")));
    }

    /** Looking for this first is many times quicker than matching every file. */
    String longestWord() {
      return words().max(comparingInt(String::length)).orElse("");
    }

    private Stream<String> words() {
      return Splitter.onPattern("\\s+|(?<=[(.])|(?=\\.)").omitEmptyStrings().splitToStream(before);
    }
  }

  static Variant read(Path file) throws IOException {
    String text = Files.readString(file) + "\n";
    List<Edit> edits =
        EDIT.matcher(text)
            .results()
            .map(edit -> new Edit(unmarked(edit.group(1)), unmarked(edit.group(2))))
            .toList();
    if (edits.isEmpty() || EDIT.matcher(text).replaceAll("").contains("\n+")) {
      throw new IOException(file + " has an edit with no old text. Begin its lines with \"-\".");
    }
    return new Variant(file.getFileName().toString().replace(".edit", ""), edits);
  }

  /** The scripts say where it is. Tests run in the module's folder. */
  static Path checkout() {
    return Path.of(System.getProperty("squall.checkout", ".."));
  }

  /** The text of each of the product's source files. */
  static Map<Path, String> sources() throws IOException {
    Map<Path, String> sources = new HashMap<>();
    for (Path file : files(MODULES, "main")) {
      sources.put(file, Files.readString(file));
    }
    return sources;
  }

  /** The "main" or "test" sources of some modules. */
  static List<Path> files(List<String> modules, String kind) throws IOException {
    List<Path> all = new ArrayList<>();
    for (String module : modules) {
      try (Stream<Path> files = Files.walk(checkout().resolve(module, "src", kind, "java"))) {
        files.filter(Files::isRegularFile).forEach(all::add);
      }
    }
    return all;
  }

  /** The files that it changes, with their new texts. */
  Map<Path, String> apply(Map<Path, String> sources) throws IOException {
    Map<Path, String> edited = new HashMap<>();
    for (Edit edit : edits) {
      Pattern pattern = edit.pattern();
      List<Path> places = new ArrayList<>();
      String word = edit.longestWord();
      Maps.filterValues(sources, text -> text.contains(word))
          .forEach((file, text) -> pattern.matcher(text).results().forEach(_ -> places.add(file)));
      if (places.size() != 1) {
        throw new IOException(
            "%s no longer applies. Rewrite it so that its old text occurs once, not in %s: %s"
                .formatted(name, places.isEmpty() ? "no file" : places, edit.before));
      }
      String text = edited.getOrDefault(places.getFirst(), sources.get(places.getFirst()));
      edited.put(
          places.getFirst(),
          pattern.matcher(text).replaceFirst(Matcher.quoteReplacement(edit.after)));
    }
    return edited;
  }

  private static String unmarked(String lines) {
    return lines.lines().map(line -> line.substring(1)).collect(joining("\n")).strip();
  }
}
