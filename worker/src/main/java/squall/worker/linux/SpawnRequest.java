package squall.worker.linux;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/** A program to start, with all that it inherits. */
public record SpawnRequest(
    List<String> arguments,
    Map<String, String> environment,
    Path folder,
    List<Restriction> restrictions) {
  public static final String DEFAULT_PATH =
      "/usr/local/sbin:/usr/local/bin:/usr/sbin:/usr/bin:/sbin:/bin";

  private static final String CHORES_PATH =
      DEFAULT_PATH + ":" + System.getenv().getOrDefault("PATH", "/bin");

  public SpawnRequest(List<String> arguments, Map<String, String> environment, Path folder) {
    this(arguments, environment, folder, List.of());
  }

  /** The same, with one more restriction, which is applied last. */
  public SpawnRequest with(Restriction restriction) {
    List<Restriction> all = new ArrayList<>(restrictions);
    all.add(restriction);
    return new SpawnRequest(arguments, environment, folder, all);
  }

  /** The same, but in the namespaces of a process that was confined as this would be. */
  public SpawnRequest beside(ProcessFolder process) {
    List<Restriction> joining =
        restrictions.stream()
            .map(it -> it instanceof Namespaces own ? new SameNamespaces(own, process) : it)
            .toList();
    return new SpawnRequest(arguments, environment, folder, joining);
  }

  /** A script of the worker's own, with the system's tools on its path. */
  public static SpawnRequest chore(String script, String... parameters) {
    var arguments = new ArrayList<>(List.of("/bin/sh", "-c", script, "squall"));
    arguments.addAll(List.of(parameters));
    return new SpawnRequest(arguments, Map.of("PATH", CHORES_PATH), Path.of("/"));
  }

  public static boolean isOnChoresPath(String program) {
    return Stream.of(CHORES_PATH.split(":", -1))
        .anyMatch(folder -> Files.isExecutable(Path.of(folder, program)));
  }

  /** Whether it gets one of its own. */
  public boolean hasUserNamespace() {
    return restrictions.stream()
        .anyMatch(it -> it instanceof Namespaces own && own.has(Namespaces.Extra.USER_NAMESPACE));
  }

  /** Where the worker finds what the command sees at this path. */
  public Path onMachine(Path path) throws IOException {
    Path found = path;
    for (Restriction restriction : restrictions) {
      found = restriction.onMachine(found);
    }
    return found;
  }

  /**
   * Finds the program as a shell would: from this command's own folder and PATH.
   *
   * @param refused those that the worker can run, and the command has turned out not to
   */
  Path program(List<Path> refused) throws IOException {
    String name = arguments.getFirst();
    if (name.contains("/")) {
      return folder.resolve(name);
    }
    String path = environment.getOrDefault("PATH", DEFAULT_PATH);
    for (String entry : path.split(":", -1)) {
      Path candidate = folder.resolve(entry).resolve(name);
      Path file = onMachine(candidate);
      if (!refused.contains(candidate) && Files.isRegularFile(file) && Files.isExecutable(file)) {
        return candidate;
      }
    }
    if (!refused.isEmpty()) {
      return refused.getFirst();
    }
    String hint = Files.isRegularFile(onMachine(folder.resolve(name))) ? ". Write ./" + name : "";
    throw new Spawner.CannotRun("no such program in the PATH " + path + hint);
  }
}
