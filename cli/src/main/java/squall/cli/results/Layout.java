package squall.cli.results;

import java.io.IOException;
import java.util.List;
import squall.client.ListedJob;

/** One format for jobs. */
interface Layout {
  default String head() throws IOException {
    return "";
  }

  /** One thread calls this, with the jobs in order. */
  ChunkWriter.Chunk chunk(List<ListedJob> jobs);

  default String foot() {
    return "";
  }
}
