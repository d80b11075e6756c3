package squall.cli.release;

import java.io.IOException;
import java.nio.file.FileSystem;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import squall.api.Release;
import squall.cli.Commands;

/**
 * Lays out one edition of a release, and packs it as an archive or an image.
 *
 * @param build the folder of the running build
 * @param scratch an empty folder to work in
 */
record Archive(Edition edition, Processor processor, Path checkout, Path build, Path scratch) {
  void layOut() throws IOException, InterruptedException {
    copyJars();
    removeOtherCommands();
    copyLauncher();
    linkRuntime();
    makeCaches();
    copyExtras();
  }

  /** Returns the archive, which is still in the scratch folder. */
  Path pack() throws IOException, InterruptedException {
    Path archive = scratch.resolve(name() + ".tar.gz");
    run("tar", "-czf", archive, "--owner=0", "--group=0", "--mode=a+rX,go-w", name());
    return archive;
  }

  /**
   * Returns what the user should know of the image. This changes the Java runtime's settings, so it
   * comes after {@link #pack}.
   */
  String packImage(Path file) throws IOException, InterruptedException {
    return run(
        checkout.resolve("tools/make-image.sh").toString(),
        System.getProperty("java.home"),
        root(),
        Release.VERSION,
        processor.inImages(),
        file);
  }

  private String name() {
    return String.join("-", edition.title(), Release.VERSION, processor.platform());
  }

  private Path root() {
    return scratch.resolve(name());
  }

  private void copyJars() throws IOException {
    Path lib = Files.createDirectories(root().resolve("lib"));
    String workerClasspath = Files.readString(build.resolve("worker.classpath"));
    Files.writeString(root().resolve("worker.classpath"), workerClasspath);
    for (Path jar : list(build.resolve("lib"))) {
      String name = jar.getFileName().toString();
      if (edition.hasJar(name, workerClasspath) && processor.needsJar(name)) {
        Path copy = Files.copy(jar, lib.resolve(name));
        if (name.startsWith("rocksdbjni")) {
          removeOtherPlatforms(copy);
        }
      }
    }
  }

  private void removeOtherPlatforms(Path rocksDb) throws IOException {
    try (FileSystem jar = FileSystems.newFileSystem(rocksDb)) {
      for (Path entry : list(jar.getPath("/"))) {
        if (!processor.needsRocksDbEntry(entry.getFileName().toString())) {
          Files.delete(entry);
        }
      }
    }
  }

  /** A command without its class is left out of the help, and refused with the reason. */
  private void removeOtherCommands() throws IOException {
    try (FileSystem jar = FileSystems.newFileSystem(root().resolve("lib/squall.jar"))) {
      for (Commands.Entry command : Commands.all()) {
        if (!edition.hasCommand(command.name())) {
          Files.delete(jar.getPath("squall/cli", command.className().replace('.', '/') + ".class"));
        }
      }
    }
  }

  private void copyLauncher() throws IOException {
    Path bin = Files.createDirectories(root().resolve("bin"));
    Files.copy(
        checkout.resolve("tools/release-launcher.sh"),
        bin.resolve("squall"),
        StandardCopyOption.COPY_ATTRIBUTES);
    Files.copy(checkout.resolve("tools/launch.sh"), root().resolve("lib/launch.sh"));
  }

  private void linkRuntime() throws IOException, InterruptedException {
    run(
        Path.of(System.getProperty("java.home"), "bin", "jlink").toString(),
        "--add-modules=" + String.join(",", edition.modules()),
        "--strip-java-debug-attributes",
        "--no-header-files",
        "--no-man-pages",
        "--output=" + root().resolve("runtime"));
  }

  /** A cache holds each jar's size and time, so it comes after the last change to them. */
  private void makeCaches() throws IOException, InterruptedException {
    train("make_worker_cache", "worker-training.log");
    if (edition == Edition.FULL) {
      train("make_aot_cache", "training.log");
      train("make_server_cache", "server-training.log");
    }
  }

  /** Calls a function of launch.sh. Those only warn when they fail, which a release must not. */
  private void train(String function, String logName) throws IOException, InterruptedException {
    String script = "source \"$1/lib/launch.sh\"; jdk=$1/runtime; \"$0\" \"$@\"";
    String warning = run("bash", "-c", script, function, root(), build);
    Path log = root().resolve(logName);
    if (warning.contains(logName)) {
      throw new IOException("The commands of " + name() + " failed:\n" + Files.readString(log));
    }
    Files.delete(log);
  }

  private void copyExtras() throws IOException {
    for (String extra : edition.extras()) {
      if (Files.exists(checkout.resolve(extra))) {
        try (Stream<Path> files = Files.walk(checkout.resolve(extra))) {
          for (Path file : files.filter(Files::isRegularFile).toList()) {
            copyExtra(checkout.relativize(file));
          }
        }
      }
    }
  }

  private void copyExtra(Path file) throws IOException {
    if (!file.toString().contains("__pycache__")) {
      Path copy = root().resolve(file);
      Files.createDirectories(copy.getParent());
      Files.copy(checkout.resolve(file), copy, StandardCopyOption.COPY_ATTRIBUTES);
    }
  }

  /** Returns what it printed. */
  private String run(String program, Object... arguments) throws IOException, InterruptedException {
    List<String> command = new ArrayList<>(List.of(program));
    Stream.of(arguments).map(String::valueOf).forEach(command::add);
    Path log = scratch.resolve("step.log");
    ProcessBuilder builder = new ProcessBuilder(command).directory(scratch.toFile());
    if (builder.redirectErrorStream(true).redirectOutput(log.toFile()).start().waitFor() != 0) {
      throw new IOException(program + " failed:\n" + Files.readString(log));
    }
    return Files.readString(log);
  }

  private static List<Path> list(Path folder) throws IOException {
    try (Stream<Path> entries = Files.list(folder)) {
      return entries.toList();
    }
  }
}
