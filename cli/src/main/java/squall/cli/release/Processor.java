package squall.cli.release;

import squall.cli.CliException;

/** The kind of Linux machine that an archive is for, and how libraries spell it. */
enum Processor {
  X86_64("x86_64", "x86_64", "linux64", "amd64"),
  AARCH64("aarch64", "aarch_64", "linux-aarch64", "arm64");

  private final String title;
  private final String netty;
  private final String rocksDb;
  private final String oci;

  Processor(String title, String netty, String rocksDb, String oci) {
    this.title = title;
    this.netty = netty;
    this.rocksDb = rocksDb;
    this.oci = oci;
  }

  /** The Java runtime and its cache can be made only for the machine that makes them. */
  static Processor ofThisMachine() {
    String machine = System.getProperty("os.name") + " " + System.getProperty("os.arch");
    return switch (machine) {
      case "Linux amd64" -> X86_64;
      case "Linux aarch64" -> AARCH64;
      default ->
          throw CliException.usage(
              "Archives are made on Linux for x86_64 or aarch64, and this is %s.", machine);
    };
  }

  String platform() {
    return "linux-" + title;
  }

  String inImages() {
    return oci;
  }

  boolean needsJar(String name) {
    return !name.matches(".*-(linux|osx|windows|macos)-.*")
        || name.contains("-linux-" + netty)
        || name.contains("-linux-" + title);
  }

  /** RocksDB ships every platform's library in its one jar. */
  boolean needsRocksDbEntry(String name) {
    return !name.startsWith("librocksdbjni-") || name.equals("librocksdbjni-" + rocksDb + ".so");
  }
}
