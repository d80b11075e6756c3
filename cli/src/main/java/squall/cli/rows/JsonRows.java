package squall.cli.rows;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.JsonToken;
import com.google.common.base.Utf8;
import java.io.IOException;
import java.io.StringWriter;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * JSON Lines, or one array of objects. The first object names the columns. Numbers keep the digits
 * that were written, null is empty, and a list or an object is passed on as JSON.
 */
final class JsonRows implements RowSource {
  private static final JsonFactory JSON = new JsonFactory();

  private final BoundedReader text;
  private final JsonParser parser;
  private final long skipped;
  private final List<String> columns;
  private @Nullable Map<String, String> first;
  private long line;

  JsonRows(BoundedReader text, int skipped) throws IOException {
    this.text = text;
    this.skipped = skipped;
    this.parser = JSON.createParser(text);
    this.first = nextObject();
    if (first == null) {
      throw new BadRow(skipped + 1, "Every object in the file is empty.");
    }
    this.columns = List.copyOf(first.keySet());
  }

  @Override
  public List<String> columns() {
    return columns;
  }

  @Override
  public @Nullable List<String> next() throws IOException {
    Map<String, String> object = first != null ? first : nextObject();
    first = null;
    if (object == null) {
      return null;
    }
    List<String> values = new ArrayList<>(columns.size());
    for (String column : columns) {
      String value = object.remove(column);
      if (value == null) {
        throw new BadRow(line, "The row lacks \"%s\". Give it null to leave it empty.", column);
      }
      values.add(value);
    }
    if (!object.isEmpty()) {
      String extra = object.keySet().iterator().next();
      throw new BadRow(line, "The first row has no \"%s\". Give every row the same keys.", extra);
    }
    return values;
  }

  private @Nullable Map<String, String> nextObject() throws IOException {
    boolean inRow = false;
    try {
      while (nextRowToken() != null) {
        line = skipped + parser.currentTokenLocation().getLineNr();
        inRow = true;
        Map<String, String> object = readObject();
        inRow = false;
        if (!object.isEmpty()) {
          return object;
        }
      }
      return null;
    } catch (JsonProcessingException e) {
      long at = inRow ? line : skipped + parser.currentLocation().getLineNr();
      String cause = e.getOriginalMessage().replaceFirst("(?s)(: | \\(start marker).*", "");
      throw new BadRow(at, "This is not valid JSON. %s.", cause);
    } catch (BoundedReader.Overrun e) {
      throw new BadRow(line, "%s", e.getMessage());
    }
  }

  /** Passes over the brackets of an array that holds all the rows. */
  private @Nullable JsonToken nextRowToken() throws IOException {
    text.startRow();
    boolean atStart = parser.currentToken() == null && line == 0;
    JsonToken token = parser.nextToken();
    boolean bracket = token == JsonToken.END_ARRAY || (atStart && token == JsonToken.START_ARRAY);
    return bracket ? parser.nextToken() : token;
  }

  private Map<String, String> readObject() throws IOException {
    if (parser.currentToken() != JsonToken.START_OBJECT) {
      throw new BadRow(line, "Each row must be an object, such as {\"test\": \"boot\"}.");
    }
    Map<String, String> object = new LinkedHashMap<>();
    for (String key = parser.nextFieldName(); key != null; key = parser.nextFieldName()) {
      String value = readValue();
      checkSurrogates(key);
      checkSurrogates(value);
      if (object.put(key, value) != null) {
        throw new BadRow(line, "The row gives \"%s\" twice.", key);
      }
    }
    return object;
  }

  /** An escape can spell half a character, which would reach the job as a question mark. */
  private void checkSurrogates(String text) {
    try {
      var _ = Utf8.encodedLength(text);
    } catch (IllegalArgumentException _) {
      throw new BadRow(line, "The row has a lone surrogate, which UTF-8 cannot hold.");
    }
  }

  private String readValue() throws IOException {
    JsonToken token = parser.nextToken();
    if (!token.isStructStart()) {
      return token == JsonToken.VALUE_NULL ? "" : parser.getText();
    }
    StringWriter nested = new StringWriter();
    try (JsonGenerator copy = JSON.createGenerator(nested)) {
      int depth = 0;
      do {
        depth += token.isStructStart() ? 1 : token.isStructEnd() ? -1 : 0;
        copy.copyCurrentEventExact(parser);
      } while (depth > 0 && (token = parser.nextToken()) != null);
    }
    return nested.toString();
  }

  @Override
  public long line() {
    return line;
  }
}
