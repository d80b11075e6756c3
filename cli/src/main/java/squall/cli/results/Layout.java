package squall.cli.results;

import java.io.IOException;
import java.util.List;
import squall.client.ListedJob;

/** One format for jobs. */
interface Layout {
  /** A case repeats parts of its job, and so may take a hundred times its size as sent. */
  int CHUNK_CASES = 1_000;

  default String head() throws IOException {
    return "";
  }

  /** One thread calls this, with the jobs in order. */
  List<ChunkWriter.Chunk> chunks(List<ListedJob> jobs);

  default String foot() {
    return "";
  }
}
