package squall.cli.inspect;

import java.io.IOException;
import java.io.OutputStream;
import squall.client.JobVisit;

/** What the commands that look into a running job share. */
final class Visits {
  private Visits() {}

  /** Passes its output on, and returns its exit code. Ctrl-C ends the visit too. */
  static int copy(JobVisit visit, OutputStream output, OutputStream errors) throws IOException {
    Thread onInterrupt = new Thread(visit::close);
    Runtime.getRuntime().addShutdownHook(onInterrupt);
    try (visit) {
      return visit.copyTo(output, errors);
    } finally {
      try {
        Runtime.getRuntime().removeShutdownHook(onInterrupt);
      } catch (IllegalStateException _) {
        // It runs already.
      }
    }
  }
}
