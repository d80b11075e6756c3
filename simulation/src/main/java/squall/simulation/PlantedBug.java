package squall.simulation;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import squall.simulation.check.Check;

/** A file of {@code simulation/bugs}: a faulty variant, and the check that must catch it. */
record PlantedBug(Variant variant, Check check) {
  private static final Pattern CHECK = Pattern.compile("(?m)^Caught by: (\\w+)$");

  static List<PlantedBug> all() throws IOException {
    List<PlantedBug> bugs = new ArrayList<>();
    try (Stream<Path> files = Files.list(Variant.checkout().resolve("simulation/bugs"))) {
      for (Path file : files.sorted().toList()) {
        Matcher check = CHECK.matcher(Files.readString(file));
        if (!check.find()) {
          throw new IOException(file + " needs a line \"Caught by: CHECK\". See docs/testing.md.");
        }
        bugs.add(new PlantedBug(Variant.read(file), Check.valueOf(check.group(1))));
      }
    }
    return bugs;
  }

  String name() {
    return variant.name();
  }
}
