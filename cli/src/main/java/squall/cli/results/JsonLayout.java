package squall.cli.results;

import java.util.List;
import java.util.function.UnaryOperator;
import squall.api.Job;
import squall.api.json.JsonPrinter;
import squall.client.ListedJob;

/** One job a line, as a JSON object between two texts. Each first goes through a completion. */
record JsonLayout(String before, String after, UnaryOperator<ListedJob> completion)
    implements Layout {

  JsonLayout() {
    this("", "", UnaryOperator.identity());
  }

  @Override
  public ChunkWriter.Chunk chunk(List<ListedJob> listed) {
    List<ListedJob> jobs = listed.stream().map(completion).toList();
    return spare -> {
      JsonPrinter json = new JsonPrinter(JsonPrinter.Numbers.PLAIN, spare);
      for (ListedJob job : jobs) {
        json.append(before).print(Job.getDescriptor(), job.bytes().toByteArray());
        json.append(after).append("\n");
      }
      return json.buffer();
    };
  }
}
