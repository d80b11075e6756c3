package squall.simulation;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * A file of {@code simulation/bugs}: a faulty variant, and what must catch it.
 *
 * @param caughtBy a check of the seeds, a class of tests, or {@code CLASS.METHOD}
 * @param only a pattern for the plans of the seeds that can show it, or empty for all
 */
record PlantedBug(Variant variant, String caughtBy, String only) {
  private static final Pattern CHECK = Pattern.compile("(?m)^Caught by: ([\\w.]+)$");
  private static final Pattern ONLY = Pattern.compile("(?m)^Only in: (.+)$");

  static List<PlantedBug> all() throws IOException {
    List<PlantedBug> bugs = new ArrayList<>();
    try (Stream<Path> files = Files.list(Variant.checkout().resolve("simulation/bugs"))) {
      for (Path file : files.sorted().toList()) {
        String text = Files.readString(file);
        Matcher check = CHECK.matcher(text);
        if (!check.find()) {
          throw new IOException(
              file + " needs a line \"Caught by: CHECK\". See simulation/README.md.");
        }
        Matcher only = ONLY.matcher(text);
        bugs.add(
            new PlantedBug(Variant.read(file), check.group(1), only.find() ? only.group(1) : ""));
      }
    }
    return bugs;
  }

  boolean isForSeeds() {
    return !caughtBy.contains("Test");
  }

  String name() {
    return variant.name();
  }
}
