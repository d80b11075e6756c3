package squall.cli.results;

import java.io.IOException;
import squall.api.Job;

/** Streams jobs in one format, holding none of them. */
interface JobWriter {
  void write(Job job) throws IOException;

  /** Passes on all that was written so far. */
  void flush() throws IOException;

  /** Ends the document. It is not called after a failure, so that a cut-off one looks it. */
  default void finish() throws IOException {
    flush();
  }
}
