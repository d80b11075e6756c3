package squall.server.fleet;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.util.concurrent.CompletableFuture;
import squall.api.Done;
import squall.core.Entry;
import squall.server.FrontParts;

/**
 * Finds out whether every server reads the latest format of log entry, since one that does not
 * would halt on it. The front's loop owns it.
 */
public final class Formats {
  private static final Done DONE = Done.getDefaultInstance();

  /** An older version gives no answer, as it has no service of this name. */
  private final Survey<Done, Done> latest;

  public Formats(FrontParts parts) {
    String name = "format " + Entry.FORMAT;
    latest = new Survey<>(parts, name, Done.parser(), Done.parser(), _ -> completedFuture(DONE));
  }

  /** False while any server is away, since it may come back as an older version. */
  public CompletableFuture<Boolean> allReadLatest() {
    return latest.ask(DONE).thenApply(results -> results.silent().isEmpty());
  }
}
