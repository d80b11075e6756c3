package squall.cli.results;

import java.util.List;
import java.util.function.UnaryOperator;
import squall.api.Job;
import squall.api.json.JsonPrinter;
import squall.client.ListedJob;

/** One job a line, as a JSON object between two texts. Each first goes through a completion. */
record JsonLayout(String before, String after, UnaryOperator<ListedJob> completion)
    implements Layout {
  /** The names and zero values of a job's fields. */
  private static final int FRAME_BYTES = 1_500;

  JsonLayout() {
    this("", "", UnaryOperator.identity());
  }

  @Override
  public ChunkWriter.Chunk chunk(List<ListedJob> listed) {
    List<ListedJob> jobs = listed.stream().map(completion).toList();
    return () -> {
      int bytes = jobs.stream().mapToInt(job -> FRAME_BYTES + job.bytes().size()).sum();
      JsonPrinter json = new JsonPrinter(JsonPrinter.Numbers.PLAIN, bytes);
      for (ListedJob job : jobs) {
        json.append(before).print(Job.getDescriptor(), job.bytes().toByteArray());
        json.append(after).append("\n");
      }
      return json.buffer();
    };
  }
}
