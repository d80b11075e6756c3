package squall.cli.release;

import java.util.List;
import java.util.stream.Stream;

/** What goes into each release archive. tools/test-release.sh finds anything that one lacks. */
enum Edition {
  FULL("squall"),

  /** The worker, and the commands that only talk to a cluster. */
  WORKER("squall-worker");

  private static final List<String> CLIENT_MODULES =
      List.of("java.base", "java.logging", "java.naming", "java.xml", "jdk.unsupported");
  private static final List<String> SERVER_MODULES =
      List.of("java.net.http", "java.sql", "jdk.jcmd", "jdk.jfr", "jdk.management", "jdk.net");

  /**
   * How the names begin of the jars that the client's commands need beyond the worker's. They read
   * their notes of a cluster's position with the servers' own classes.
   */
  private static final List<String> CLIENT_JARS =
      List.of(
          "squall.jar",
          "squall-core",
          "squall-replication",
          "squall-server",
          "RoaringBitmap",
          "commons-",
          "re2j");

  /** On a worker's class path only for when the rig starts it. */
  private static final List<String> REHEARSAL_JARS = List.of("squall-rig", "fastutil");

  private static final List<String> SERVER_COMMANDS =
      List.of("demo", "up", "down", "server", "cluster", "doctor", "rig", "package");

  private final String title;

  Edition(String title) {
    this.title = title;
  }

  String title() {
    return title;
  }

  List<String> modules() {
    return switch (this) {
      case FULL -> Stream.concat(CLIENT_MODULES.stream(), SERVER_MODULES.stream()).toList();
      case WORKER -> CLIENT_MODULES;
    };
  }

  boolean hasJar(String name, String workerClasspath) {
    boolean forWorker = workerClasspath.contains("/" + name) && !beginsAs(name, REHEARSAL_JARS);
    return this == FULL || forWorker || beginsAs(name, CLIENT_JARS);
  }

  private static boolean beginsAs(String name, List<String> beginnings) {
    return beginnings.stream().anyMatch(name::startsWith);
  }

  boolean hasCommand(String name) {
    return this == FULL || !SERVER_COMMANDS.contains(name);
  }

  /** Files and folders of the checkout that come along. */
  List<String> extras() {
    return switch (this) {
      case FULL ->
          List.of(
              "CHANGELOG.md",
              "LICENSE",
              "NOTICE",
              "README.md",
              "clients",
              "deploy",
              "docs",
              "examples",
              "scenarios");
      case WORKER ->
          List.of(
              "CHANGELOG.md",
              "LICENSE",
              "NOTICE",
              "deploy/boot-common.sh",
              "deploy/boot-worker.sh",
              "deploy/hide-metadata.nft",
              "deploy/hold-firewall.sh",
              "deploy/systemd/squall-worker.service");
    };
  }
}
