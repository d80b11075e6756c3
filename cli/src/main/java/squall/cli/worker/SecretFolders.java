package squall.cli.worker;

import static java.nio.file.LinkOption.NOFOLLOW_LINKS;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.UserPrincipal;
import java.util.List;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * Tells what a cluster or a server keeps in a folder from what else lies there. A job must not find
 * a project empty because a cluster was made in it.
 */
final class SecretFolders {
  /** A folder that has all the {@code signs} is one in which these names are Squall's. */
  private record Kind(Pattern names, List<String> signs) {
    static Kind of(String names, String... signs) {
      return new Kind(Pattern.compile(names), List.of(signs));
    }
  }

  private static final String OF_A_CLUSTER =
      "cluster\\.toml|(admin|worker|join)\\.token|ca(-\\w+)?\\.(key|pem)|servers\\.pem";

  private static final Kind DATA =
      Kind.of("(next-|damaged-)*(identity|store|log)(-\\p{XDigit}+)?", "identity", "store");

  private static final List<Kind> KINDS =
      List.of(
          Kind.of(OF_A_CLUSTER, "cluster.toml", "admin.token"),
          Kind.of(OF_A_CLUSTER, "cluster.toml", "worker.token"),
          Kind.of("cluster\\.json|logs|objects|work", "cluster.toml", ".lock"),
          Kind.of("server\\.(toml|key)|join\\.token|known-servers|superseded", "server.toml"),
          DATA);

  /** No job needs these, and they alone do not keep a folder in view. */
  private static final Pattern INCIDENTAL =
      Pattern.compile("\\.lock|lost\\+found|(ca|server)\\.pem");

  private SecretFolders() {}

  /** The folder if it holds nothing else, and otherwise Squall's part of it. */
  static List<Path> secretsIn(Path folder) {
    List<Path> all = kindsOf(folder).findAny().isPresent() ? entries(folder) : List.of();
    List<Path> own = all.stream().filter(isSqualls(folder)).toList();
    return !own.isEmpty() && own.size() == all.size() ? List.of(folder) : own;
  }

  static boolean holdsNothingElse(Path folder) {
    return entries(folder).stream().allMatch(isSqualls(folder));
  }

  static boolean isOfACluster(Path folder) {
    return has(folder, "cluster.toml")
        && Stream.of("admin.token", "worker.token")
            .anyMatch(it -> Files.exists(folder.resolve(it)));
  }

  private static Predicate<Path> isSqualls(Path folder) {
    List<Kind> kinds = kindsOf(folder).toList();
    boolean ofACluster = isOfACluster(folder);
    return entry ->
        kinds.stream().anyMatch(kind -> matches(kind.names, entry))
            || kindsOf(entry).anyMatch(inner -> ofACluster || inner.equals(DATA));
  }

  private static Stream<Kind> kindsOf(Path folder) {
    return KINDS.stream()
        .filter(
            kind ->
                kind.signs.stream().allMatch(it -> Files.exists(folder.resolve(it)))
                    && has(folder, kind.signs.getFirst()));
  }

  /** A stranger's file in /tmp must not hide that from all jobs. */
  private static boolean has(Path folder, String name) {
    try {
      UserPrincipal owner = Files.getOwner(folder.resolve(name), NOFOLLOW_LINKS);
      return owner.getName().equals(System.getProperty("user.name"))
          || owner.equals(Files.getOwner(folder));
    } catch (IOException _) {
      return false;
    }
  }

  private static List<Path> entries(Path folder) {
    try (Stream<Path> listing = Files.list(folder)) {
      return listing.filter(entry -> !matches(INCIDENTAL, entry)).toList();
    } catch (IOException | UncheckedIOException _) {
      return List.of(); // It has gone, or is closed to the worker and so to its jobs.
    }
  }

  private static boolean matches(Pattern names, Path entry) {
    return names.matcher(String.valueOf(entry.getFileName())).matches();
  }
}
