package squall.cli.results;

import java.io.IOException;
import java.io.OutputStream;
import java.util.List;
import squall.api.Job;

/** One format for jobs. */
interface Layout {
  /** Some jobs, ready to be written. Several threads write chunks at once. */
  interface Chunk {
    void writeTo(OutputStream out) throws IOException;
  }

  default String head() throws IOException {
    return "";
  }

  /** One thread calls this, with the jobs in order. */
  Chunk chunk(List<Job> jobs);

  default String foot() {
    return "";
  }
}
