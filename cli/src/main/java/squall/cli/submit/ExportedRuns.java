package squall.cli.submit;

import com.fasterxml.jackson.core.JacksonException;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.MappingIterator;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.google.common.base.Enums;
import java.io.CharConversionException;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.io.PushbackInputStream;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.function.Consumer;
import java.util.zip.GZIPInputStream;
import java.util.zip.ZipException;
import squall.api.Job;
import squall.api.Outcome;
import squall.api.Result;
import squall.cli.CliException;

/** Reads from an export as much of each job as tells its row and its run time. */
final class ExportedRuns {
  private static final int GZIP_FIRST_BYTE = 0x1f;

  private ExportedRuns() {}

  static void read(Path file, Consumer<Job> each) {
    try (var bytes = new PushbackInputStream(Files.newInputStream(file));
        MappingIterator<JsonNode> lines =
            new ObjectMapper().readerFor(JsonNode.class).readValues(unpacked(bytes))) {
      JsonNode line = lines.hasNextValue() ? lines.nextValue() : null;
      if (line == null || !line.has("export")) {
        throw unreadable(file);
      }
      while (lines.hasNextValue()) {
        line = lines.nextValue();
        if (line.path("job").has("result")) {
          each.accept(job(line.get("job")));
        }
      }
      if (!line.has("end")) {
        throw unreadable(file);
      }
    } catch (JacksonException | EOFException | ZipException | CharConversionException _) {
      throw unreadable(file);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static InputStream unpacked(PushbackInputStream bytes) throws IOException {
    int first = bytes.read();
    if (first >= 0) {
      bytes.unread(first);
    }
    return first == GZIP_FIRST_BYTE ? new GZIPInputStream(bytes, 64 << 10) : bytes;
  }

  private static Job job(JsonNode json) {
    Job.Builder job = Job.newBuilder().setResult(Result.getDefaultInstance());
    json.path("params").forEachEntry((column, value) -> job.putParams(column, value.asText()));
    for (JsonNode attempt : json.path("attempts")) {
      Outcome outcome =
          Enums.getIfPresent(Outcome.class, attempt.path("outcome").asText())
              .or(Outcome.UNRECOGNIZED);
      job.addAttemptsBuilder()
          .setStartedMs(attempt.path("startedMs").asLong())
          .setEndedMs(attempt.path("endedMs").asLong())
          .setOutcomeValue(outcome == Outcome.UNRECOGNIZED ? 0 : outcome.getNumber());
    }
    return job.build();
  }

  private static CliException unreadable(Path file) {
    return CliException.usage(
        "%s is not a whole export. Write one with: squall export SWEEP --out FILE", file);
  }
}
