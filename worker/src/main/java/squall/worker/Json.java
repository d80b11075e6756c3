package squall.worker;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonLocation;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.core.StreamReadConstraints;
import com.fasterxml.jackson.core.exc.StreamConstraintsException;
import com.google.protobuf.ListValue;
import com.google.protobuf.NullValue;
import com.google.protobuf.Struct;
import com.google.protobuf.Value;
import java.io.IOException;
import java.util.function.UnaryOperator;
import squall.api.ResultData;

/** Reads a JSON object that someone else wrote. */
public final class Json {
  /** Each level is three nested messages, and protobuf parses no more than 100. */
  private static final int DEPTH = 20;

  private static final JsonFactory FACTORY =
      JsonFactory.builder()
          .streamReadConstraints(StreamReadConstraints.builder().maxNestingDepth(DEPTH).build())
          .build();

  private final JsonParser parser;
  private final UnaryOperator<String> censor;

  private Json(JsonParser parser, UnaryOperator<String> censor) {
    this.parser = parser;
    this.censor = censor;
  }

  /** Parses one object, passing every name, string and number through {@code censor}. */
  public static Struct parseObject(byte[] text, UnaryOperator<String> censor) throws IOException {
    try (JsonParser parser = FACTORY.createParser(text)) {
      if (parser.nextToken() != JsonToken.START_OBJECT) {
        throw new IOException("it is not a JSON object");
      }
      Struct object = new Json(parser, censor).object();
      if (parser.nextToken() != null) {
        throw new IOException("more follows the JSON object");
      }
      return object;
    } catch (StreamConstraintsException _) {
      throw new IOException("it is nested over " + DEPTH + " deep, or a number in it is too long");
    } catch (JsonProcessingException e) {
      // The parser's own words quote the input, and so parts of a secret that no mask would match.
      JsonLocation at = e.getLocation();
      throw new IOException(
          "it is not valid JSON"
              + (at == null
                  ? ""
                  : " at line %d, column %d".formatted(at.getLineNr(), at.getColumnNr())));
    }
  }

  private Struct object() throws IOException {
    Struct.Builder object = Struct.newBuilder();
    while (parser.nextToken() != JsonToken.END_OBJECT) {
      String name = censor.apply(parser.currentName());
      object.putFields(name, value(parser.nextToken()));
    }
    return object.build();
  }

  private ListValue list() throws IOException {
    ListValue.Builder list = ListValue.newBuilder();
    while (parser.nextToken() != JsonToken.END_ARRAY) {
      list.addValues(value(parser.currentToken()));
    }
    return list.build();
  }

  private Value value(JsonToken token) throws IOException {
    Value.Builder value = Value.newBuilder();
    switch (token) {
      case START_OBJECT -> value.setStructValue(object());
      case START_ARRAY -> value.setListValue(list());
      case VALUE_STRING -> value.setStringValue(censor.apply(parser.getText()));
      case VALUE_TRUE, VALUE_FALSE -> value.setBoolValue(parser.getBooleanValue());
      case VALUE_NUMBER_INT, VALUE_NUMBER_FLOAT -> {
        String censored = censor.apply(parser.getText());
        if (!censored.equals(parser.getText())
            || (token == JsonToken.VALUE_NUMBER_INT
                && ResultData.isKeptAsText(parser.getBigIntegerValue()))) {
          value.setStringValue(censored);
        } else {
          value.setNumberValue(number());
        }
      }
      default -> value.setNullValue(NullValue.NULL_VALUE);
    }
    return value.build();
  }

  private double number() throws IOException {
    if (!Double.isFinite(parser.getDoubleValue())) {
      throw new IOException("a number in it is too large");
    }
    return parser.getDoubleValue();
  }
}
