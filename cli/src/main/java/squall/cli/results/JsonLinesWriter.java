package squall.cli.results;

import com.fasterxml.jackson.core.JsonGenerator;
import java.io.IOException;
import java.io.OutputStream;
import squall.api.Job;
import squall.cli.output.ProtoJson;

/** One job object a line. */
final class JsonLinesWriter implements JobWriter {
  private final JsonGenerator json;

  JsonLinesWriter(OutputStream out) throws IOException {
    this.json = ProtoJson.generator(out);
  }

  @Override
  public void write(Job job) throws IOException {
    ProtoJson.write(json, job);
    json.writeRaw('\n');
  }

  @Override
  public void flush() throws IOException {
    json.flush();
  }
}
