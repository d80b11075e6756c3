package squall.cli.submit;

import com.google.common.base.Suppliers;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import squall.cli.CliException;
import squall.cli.ConnectionOptions;
import squall.cli.Terminal;
import squall.client.Keys;
import squall.client.SquallClient;

/**
 * Runs the checks that may have been laxer when a key was first used. Such a key can make no jobs,
 * so its repeat goes on to the servers, which answer with the first ID or refuse it.
 */
public final class NewSubmissionChecks {
  /** Throws IllegalArgumentException or CliException to refuse. */
  public interface Check<E extends Exception> {
    void run() throws E;
  }

  private final Supplier<Boolean> isRepeat;
  private final Terminal terminal;
  private boolean hasWarned;

  NewSubmissionChecks(@Nullable String key, ConnectionOptions connection, Terminal terminal) {
    this(() -> key != null && isUsed(key, connection), terminal);
  }

  NewSubmissionChecks(Supplier<Boolean> isRepeat, Terminal terminal) {
    this.terminal = terminal;
    this.isRepeat = Suppliers.memoize(isRepeat::get);
  }

  public <E extends Exception> void run(Check<E> check) throws E {
    try {
      check.run();
    } catch (IllegalArgumentException | CliException refusal) {
      if (!excuse(refusal)) {
        throw refusal;
      }
    }
  }

  /** Returns true, and warns, if the key is used. */
  boolean excuse(RuntimeException refusal) {
    if (isRepeat.get() && !hasWarned) {
      hasWarned = true;
      terminal.warn(
          "this key is used, and a new submission would be refused: " + refusal.getMessage());
    }
    return isRepeat.get();
  }

  private static boolean isUsed(String key, ConnectionOptions connection) {
    try (SquallClient client = connection.connect()) {
      return Keys.isUsed(client, key);
    } catch (CliException _) {
      return false;
    }
  }
}
