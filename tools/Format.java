import static java.nio.file.LinkOption.NOFOLLOW_LINKS;

import com.google.googlejavaformat.java.Formatter;
import com.google.googlejavaformat.java.FormatterException;

/** Holds a digest of each source that this formatter has passed, so that it is not parsed twice. */
static final Path PASSED = Path.of("target/formatted");

/** Checks, or with "apply" rewrites, every Java source of the checkout. */
void main(String[] args) throws IOException {
  List<Path> sources = sourcesIn(Path.of(".")).toList();
  boolean apply = args[0].equals("apply");
  Set<String> known = Set.copyOf(Files.exists(PASSED) ? Files.readAllLines(PASSED) : List.of());
  List<String> passed =
      sources.parallelStream()
          .filter(file -> known.contains(digest(file)) || format(file, apply))
          .map(this::digest)
          .toList();
  Files.createDirectories(PASSED.getParent());
  Files.write(PASSED, passed);
  System.exit(passed.size() == sources.size() ? 0 : 1);
}

/** Covers the class path too, which names the formatter's version. */
String digest(Path file) {
  try {
    var digest = MessageDigest.getInstance("SHA-256");
    digest.update(System.getProperty("java.class.path").getBytes(StandardCharsets.UTF_8));
    return HexFormat.of().formatHex(digest.digest(Files.readAllBytes(file)));
  } catch (IOException | NoSuchAlgorithmException e) {
    throw new IllegalStateException(e);
  }
}

/** Stays out of the folders that tools fill, where files may come and go meanwhile. */
Stream<Path> sourcesIn(Path folder) {
  try (var entries = Files.list(folder)) {
    return entries
        .filter(entry -> !entry.getFileName().toString().matches("\\..*|target|node_modules"))
        .toList()
        .stream()
        .flatMap(
            entry -> Files.isDirectory(entry, NOFOLLOW_LINKS) ? sourcesIn(entry) : Stream.of(entry))
        .filter(file -> file.toString().endsWith(".java"));
  } catch (IOException e) {
    throw new UncheckedIOException(e);
  }
}

/** Returns whether the file is now formatted. */
boolean format(Path file, boolean apply) {
  try {
    String before = Files.readString(file);
    String after = new Formatter().formatSourceAndFixImports(before);
    if (after.equals(before)) {
      return true;
    }
    if (apply) {
      Files.writeString(file, after);
    } else {
      IO.println("Not formatted (run mvn -N validate -Dformat=apply): " + file);
    }
    return apply;
  } catch (IOException | FormatterException e) {
    IO.println(file + ":" + e.getMessage());
    return false;
  }
}
