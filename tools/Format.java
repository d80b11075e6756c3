import static java.nio.file.LinkOption.NOFOLLOW_LINKS;

import com.google.googlejavaformat.java.Formatter;
import com.google.googlejavaformat.java.FormatterException;

/** Checks, or with "apply" rewrites, every Java source of the checkout. */
void main(String[] args) throws IOException {
  List<Path> sources = sourcesIn(Path.of(".")).toList();
  boolean apply = args[0].equals("apply");
  long unformatted = sources.parallelStream().filter(file -> !format(file, apply)).count();
  System.exit(unformatted == 0 ? 0 : 1);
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
