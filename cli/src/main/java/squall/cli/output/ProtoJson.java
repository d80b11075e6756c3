package squall.cli.output;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.core.JsonParser;
import com.google.protobuf.Message;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import squall.api.json.JsonPrinter;

/**
 * Messages as JSON, under the names of the HTTP API. Two things are kinder to scripts than
 * protobuf's own printer: zero values are present, and 64-bit numbers are numbers.
 */
public final class ProtoJson {
  private static final JsonFactory FACTORY = new JsonFactory();

  private ProtoJson() {}

  /** Something that writes JSON. */
  @FunctionalInterface
  public interface Content {
    void writeTo(JsonGenerator json) throws IOException;
  }

  public static String toString(Message message) {
    return new JsonPrinter(JsonPrinter.Numbers.PLAIN, 1024).print(message).toString();
  }

  public static String toString(Content content) {
    ByteArrayOutputStream bytes = new ByteArrayOutputStream();
    try (JsonGenerator json = FACTORY.createGenerator(bytes)) {
      content.writeTo(json);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return bytes.toString(UTF_8);
  }

  /** Writes the fields alone, for a caller that adds some of its own. */
  public static void writeFields(JsonGenerator json, Message message) throws IOException {
    try (JsonParser printed = FACTORY.createParser(toString(message))) {
      printed.nextToken();
      while (printed.nextToken() != null && !printed.getParsingContext().inRoot()) {
        json.copyCurrentEventExact(printed);
      }
    }
  }
}
