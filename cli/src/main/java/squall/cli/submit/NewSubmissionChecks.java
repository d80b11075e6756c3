package squall.cli.submit;

import com.google.common.base.Suppliers;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import squall.cli.CliException;
import squall.cli.ConnectionOptions;
import squall.client.Keys;
import squall.client.SquallClient;
import squall.client.SquallException;

/**
 * Runs the checks that may have been laxer when a key was first used. Such a key can make no jobs,
 * so its repeat goes on to the servers, which answer with the first ID or refuse it.
 */
final class NewSubmissionChecks {
  private final Supplier<Boolean> isRepeat;

  NewSubmissionChecks(@Nullable String key, ConnectionOptions connection) {
    isRepeat = Suppliers.memoize(() -> key != null && isUsed(key, connection));
  }

  void run(Runnable check) {
    try {
      check.run();
    } catch (IllegalArgumentException refusal) {
      if (!isRepeat.get()) {
        throw refusal;
      }
    }
  }

  private static boolean isUsed(String key, ConnectionOptions connection) {
    try (SquallClient client = connection.connect()) {
      return Keys.isUsed(client, key);
    } catch (SquallException | CliException _) {
      return false;
    }
  }
}
