import com.google.googlejavaformat.java.Formatter;
import com.google.googlejavaformat.java.FormatterException;

/** Checks, or with "apply" rewrites, every Java source of the checkout. */
void main(String[] args) throws IOException {
  List<Path> sources;
  try (var files = Files.walk(Path.of("."))) {
    sources =
        files
            .filter(file -> file.toString().endsWith(".java"))
            .filter(file -> !file.toString().contains("/target/"))
            .toList();
  }
  boolean apply = args[0].equals("apply");
  long unformatted = sources.parallelStream().filter(file -> !format(file, apply)).count();
  System.exit(unformatted == 0 ? 0 : 1);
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
