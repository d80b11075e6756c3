package squall.rig.scenario;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;

/** One TOML table, read strictly. It remembers the keys asked for, so that it can name the rest. */
final class Table {
  /** Keeps every time, even in milliseconds and multiplied, far inside a long. */
  private static final double LARGEST = 1e9;

  private final JsonNode node;
  private final String place;
  private final Set<String> known = new TreeSet<>();

  Table(JsonNode node, String place) {
    this.node = node;
    this.place = place;
    if (!node.isObject()) {
      throw error("expected a table of keys");
    }
  }

  boolean has(String key) {
    known.add(key);
    return node.has(key);
  }

  JsonNode value(String key) {
    if (!has(key)) {
      throw error(key + " is required");
    }
    return node.get(key);
  }

  /** A number that is not negative. */
  double number(String key) {
    return number(key, value(key));
  }

  double number(String key, double fallback) {
    return has(key) ? number(key) : fallback;
  }

  double number(String key, JsonNode value) {
    if (!value.isNumber() || !(value.asDouble() >= 0 && value.asDouble() <= LARGEST)) {
      throw error(key + " must be a number from 0 to a billion, not " + value);
    }
    return value.asDouble();
  }

  double positive(String key) {
    double value = number(key);
    require(value > 0, key + " must be more than 0");
    return value;
  }

  double share(String key, double fallback) {
    double value = number(key, fallback);
    require(value <= 1, key + " is a share, from 0 to 1, not " + value);
    return value;
  }

  long whole(String key) {
    JsonNode value = value(key);
    require(
        value.isIntegralNumber() && value.canConvertToLong(),
        key + " must be a whole number, not " + value);
    return value.asLong();
  }

  int whole(String key, int least, int most) {
    long value = whole(key);
    require(
        value >= least && value <= most,
        key + " must be from " + least + " to " + most + ", not " + value);
    return (int) value;
  }

  int whole(String key, int least, int most, int fallback) {
    return has(key) ? whole(key, least, most) : fallback;
  }

  boolean flag(String key) {
    require(!has(key) || node.get(key).isBoolean(), key + " must be true or false");
    return node.path(key).asBoolean();
  }

  String text(String key) {
    require(value(key).isTextual(), key + " must be text in quotes");
    return value(key).asText();
  }

  String oneOf(String key, String... choices) {
    String value = text(key);
    require(
        List.of(choices).contains(value),
        key + " must be one of " + String.join(", ", choices) + ", not \"" + value + "\"");
    return value;
  }

  /** One of the choices; the first if the key is absent. */
  String firstOr(String key, String... choices) {
    return has(key) ? oneOf(key, choices) : choices[0];
  }

  List<JsonNode> list(String key) {
    require(value(key).isArray() && !value(key).isEmpty(), key + " must be a list of values");
    return value(key).valueStream().toList();
  }

  /** A table inside this one; an empty one if the key is absent. */
  Table table(String key) {
    return new Table(
        has(key) ? value(key) : JsonNodeFactory.instance.objectNode(), place + ", " + key);
  }

  List<Table> tables(String key) {
    List<Table> tables = new ArrayList<>();
    for (JsonNode each : has(key) ? list(key) : List.<JsonNode>of()) {
      tables.add(new Table(each, place + ", " + key + " " + (tables.size() + 1)));
    }
    return tables;
  }

  /** Refuses any key that nobody asked for. */
  void finish() {
    for (var entry : node.properties()) {
      require(
          known.contains(entry.getKey()),
          "unknown key " + entry.getKey() + ". The keys here are " + String.join(", ", known));
    }
  }

  void require(boolean condition, String problem) {
    if (!condition) {
      throw error(problem);
    }
  }

  private IllegalArgumentException error(String problem) {
    return new IllegalArgumentException(place + ": " + problem + ".");
  }
}
