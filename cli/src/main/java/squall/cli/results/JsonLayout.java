package squall.cli.results;

import java.util.List;
import squall.api.Job;
import squall.api.json.JsonPrinter;
import squall.client.ListedJob;

/** One job a line, as a JSON object between two texts. */
record JsonLayout(String before, String after) implements Layout {

  JsonLayout() {
    this("", "");
  }

  @Override
  public List<ChunkWriter.Chunk> chunks(List<ListedJob> jobs) {
    return List.of(
        spare -> {
          JsonPrinter json = new JsonPrinter(JsonPrinter.Numbers.PLAIN, spare);
          for (ListedJob job : jobs) {
            json.append(before).print(Job.getDescriptor(), job.bytes().toByteArray());
            json.append(after).append("\n");
          }
          return json.buffer();
        });
  }
}
