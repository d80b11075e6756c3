package squall.server.host.http;

import static java.nio.charset.StandardCharsets.UTF_8;
import static squall.server.call.Refusal.Kind.INVALID;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonFactoryBuilder;
import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.core.StreamReadConstraints;
import com.fasterxml.jackson.core.StreamReadFeature;
import com.google.common.base.Utf8;
import com.google.protobuf.Descriptors.FieldDescriptor;
import java.io.IOException;
import java.io.StringWriter;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Set;
import squall.api.ResultData;
import squall.server.call.Refusal;
import squall.server.host.transport.Parts;

/**
 * Readies a body for protobuf's parser. That would pass unquoted words, repeated keys and text
 * after the end, and would silently change wide integers and lone surrogates.
 */
final class JsonText {
  private static final JsonFactory STRICT =
      new JsonFactoryBuilder()
          .enable(StreamReadFeature.STRICT_DUPLICATE_DETECTION)
          .disable(JsonFactory.Feature.CANONICALIZE_FIELD_NAMES)
          .streamReadConstraints(StreamReadConstraints.builder().maxNestingDepth(100).build())
          .build();

  private JsonText() {}

  /**
   * The text of the body's one object, which is empty if the body is blank. Throws for any other.
   *
   * @param exactText whether to refuse text that UTF-8 cannot hold
   */
  static String of(byte[] body, boolean exactText) throws IOException {
    if (!Utf8.isWellFormed(body)) {
      throw INVALID.because("The body is not JSON in UTF-8.");
    }
    try (JsonParser parser = STRICT.createParser(body)) {
      if (parser.nextToken() == null) {
        return "{}";
      }
      if (!parser.isExpectedStartObjectToken()) {
        throw INVALID.because("The body must be a JSON object, in braces.");
      }
      boolean hasWideIntegers = scanObject(parser, exactText);
      if (parser.nextToken() != null) {
        throw INVALID.because("The body goes on after the end of its JSON object.");
      }
      return hasWideIntegers ? quoteWideIntegers(body) : new String(body, UTF_8);
    }
  }

  /** Whether an object's text gives null for a field, which protobuf's parser reads as absent. */
  static boolean isNull(String object, FieldDescriptor field) {
    if (!object.contains("null")) {
      return false;
    }
    Set<String> names = Set.copyOf(List.of(field.getName(), field.getJsonName()));
    try (JsonParser parser = STRICT.createParser(object.getBytes(UTF_8))) {
      parser.nextToken();
      for (String name; (name = parser.nextFieldName()) != null; parser.skipChildren()) {
        if (parser.nextToken() == JsonToken.VALUE_NULL && names.contains(name)) {
          return true;
        }
      }
      return false;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Says whether the object has a wide integer. */
  private static boolean scanObject(JsonParser parser, boolean exactText) throws IOException {
    boolean hasWideIntegers = false;
    int values = 0;
    while (!parser.getParsingContext().inRoot()) {
      JsonToken token = parser.nextToken();
      values += token.isStructStart() ? Parts.MESSAGE_WEIGHT : token.isScalarValue() ? 1 : 0;
      if (values > Parts.MAX_VALUES) {
        throw Parts.tooMany();
      }
      if (exactText && (token == JsonToken.VALUE_STRING || token == JsonToken.FIELD_NAME)) {
        checkSurrogates(parser);
      }
      hasWideIntegers |= isWideInteger(parser);
    }
    return hasWideIntegers;
  }

  private static void checkSurrogates(JsonParser parser) throws IOException {
    try {
      var _ = Utf8.encodedLength(parser.getText());
    } catch (IllegalArgumentException _) {
      throw INVALID.because(
          "The text at %s has a lone surrogate, which UTF-8 cannot hold. Send only Unicode text."
              .formatted(Refusal.shorten(parser.getParsingContext().pathAsPointer().toString())));
    }
  }

  /** Only a result's data changes by this, as every typed field takes a number in quotes too. */
  private static String quoteWideIntegers(byte[] body) throws IOException {
    StringWriter text = new StringWriter();
    try (JsonParser parser = STRICT.createParser(body);
        JsonGenerator copy = STRICT.createGenerator(text)) {
      while (parser.nextToken() != null) {
        if (isWideInteger(parser)) {
          copy.writeString(parser.getText());
        } else {
          copy.copyCurrentEventExact(parser);
        }
      }
    }
    return text.toString();
  }

  private static boolean isWideInteger(JsonParser parser) throws IOException {
    return parser.isExpectedNumberIntToken()
        && ResultData.isKeptAsText(parser.getBigIntegerValue());
  }
}
