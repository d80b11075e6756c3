package squall.cli.exports;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonLocation;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.core.io.JsonEOFException;
import com.google.protobuf.Descriptors.FieldDescriptor;
import java.io.CharConversionException;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.io.PushbackInputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.zip.GZIPInputStream;
import java.util.zip.ZipException;
import squall.api.Job;
import squall.api.Selector;
import squall.api.Sweep;
import squall.cli.CliException;
import squall.cli.output.Text;

/** Reads an export once, from start to end, and refuses it unless it is whole. */
public final class ExportFile {
  public static final int FORMAT = 1;

  private static final int GZIP_FIRST_BYTE = 0x1f;

  /** Is given the lines in their order, before the file is known to be whole. */
  public interface Visitor {
    /** Passing over a field is several times as fast as reading it. */
    default boolean wants(FieldDescriptor field) {
      return true;
    }

    default void header(Selector exported, long madeMs) {}

    /** The ID of the cluster that it came from. */
    default void cluster(String id) {}

    default void sweep(Sweep sweep) {}

    void job(Job job) throws IOException;

    /** After the last job, if no result had {@code failedAfter}. */
    default void lacksFailedAfter() {}
  }

  private final Path file;
  private final JsonParser json;
  private final JsonMessages messages;
  private final Visitor visitor;
  private long jobs;

  private ExportFile(Path file, JsonParser json, Visitor visitor) {
    this.file = file;
    this.json = json;
    this.visitor = visitor;
    messages = new JsonMessages(json, visitor::wants);
  }

  public static void read(Path file, Visitor visitor) throws IOException {
    if (Files.isDirectory(file)) {
      throw notWhole(file, "it is a folder");
    }
    try (var bytes = new PushbackInputStream(Files.newInputStream(file));
        JsonParser json = new JsonFactory().createParser(unpacked(bytes))) {
      new ExportFile(file, json, visitor).readLines();
    } catch (JsonEOFException | EOFException _) {
      throw notWhole(file, "it is cut off");
    } catch (JsonProcessingException e) {
      JsonLocation place = e.getLocation();
      String where = place == null ? "" : " in line " + place.getLineNr();
      throw notWhole(file, "it cannot be read%s (%s)".formatted(where, e.getOriginalMessage()));
    } catch (ZipException | CharConversionException e) {
      throw notWhole(file, "it is damaged (" + e.getMessage() + ")");
    }
  }

  private void readLines() throws IOException {
    if (!beginLine().equals("export")) {
      throw notWhole(file, "it does not begin with an \"export\" line");
    }
    readHeader();
    for (String kind = nextLine(); !kind.equals("end"); kind = nextLine()) {
      switch (kind) {
        case "" -> throw notWhole(file, "it stops before its \"end\" line");
        case "sweep" -> visitor.sweep(messages.read(Sweep.newBuilder()).build());
        case "job" -> {
          jobs++;
          visitor.job(messages.read(Job.newBuilder()).build());
        }
        default -> json.skipChildren();
      }
    }
    readEnd();
    if (!messages.metFailedAfter()) {
      visitor.lacksFailedAfter();
    }
  }

  private void readHeader() throws IOException {
    Selector.Builder selector = Selector.newBuilder();
    long madeMs = 0;
    for (String name = nextField(); !name.isEmpty(); name = nextField()) {
      switch (name) {
        case "format" -> checkFormat(json.getIntValue());
        case "cluster" -> visitor.cluster(json.getText());
        case "atMs" -> madeMs = json.getLongValue();
        default -> messages.readField(selector, name);
      }
    }
    visitor.header(selector.build(), madeMs);
  }

  private void checkFormat(int format) {
    if (format != FORMAT) {
      throw CliException.usage(
          "%s is an export of format %d, but this version reads format %d. Use a later Squall.",
          file, format, FORMAT);
    }
  }

  private void readEnd() throws IOException {
    for (String name = nextField(); !name.isEmpty(); name = nextField()) {
      if (name.equals("jobs") && json.getLongValue() != jobs) {
        String written = Text.count(json.getLongValue(), "job");
        throw notWhole(file, "%s were written, and it has %d".formatted(written, jobs));
      }
      json.skipChildren();
    }
    endLine();
    if (json.nextToken() != null) {
      throw notWhole(file, "it goes on after its \"end\" line");
    }
  }

  private String nextLine() throws IOException {
    endLine();
    return beginLine();
  }

  /** Gives its kind, or nothing if there is no line, and stops at the start of its value. */
  private String beginLine() throws IOException {
    return json.nextToken() == JsonToken.START_OBJECT ? nextField() : "";
  }

  private void endLine() throws IOException {
    while (!nextField().isEmpty()) {
      json.skipChildren();
    }
  }

  /** Gives its name, or nothing at the end of the object, and stops at the start of its value. */
  private String nextField() throws IOException {
    String name = json.nextFieldName();
    return name == null || json.nextToken() == null ? "" : name;
  }

  private static InputStream unpacked(PushbackInputStream bytes) throws IOException {
    int first = bytes.read();
    if (first >= 0) {
      bytes.unread(first);
    }
    return first == GZIP_FIRST_BYTE ? new GZIPInputStream(bytes, 64 << 10) : bytes;
  }

  static CliException notWhole(Path file, String why) {
    return CliException.usage(
        "%s is not a whole export: %s. Write one with: squall export SWEEP --out FILE",
        file, Text.line(Text.clip(why, 200)));
  }
}
