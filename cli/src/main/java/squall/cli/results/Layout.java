package squall.cli.results;

import java.io.IOException;
import java.io.OutputStream;
import java.util.List;
import squall.api.Job;

/** One format for jobs. Several threads use it at once. */
interface Layout {
  default String head() throws IOException {
    return "";
  }

  void write(List<Job> jobs, OutputStream out) throws IOException;

  default String foot() {
    return "";
  }
}
