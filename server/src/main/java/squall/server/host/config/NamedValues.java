package squall.server.host.config;

import com.fasterxml.jackson.core.JacksonException;
import com.fasterxml.jackson.core.JsonLocation;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.MissingNode;
import com.fasterxml.jackson.databind.node.TextNode;
import com.fasterxml.jackson.dataformat.toml.TomlMapper;
import com.google.common.primitives.Longs;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import java.util.regex.Pattern;

/**
 * Named values from a file, the environment and flags, each later one winning. Every complaint says
 * where the value came from, and a name that nobody reads is an error, since it is a typing
 * mistake.
 */
public final class NamedValues {
  private static final String VARIABLE_PREFIX = "SQUALL_SERVER_";

  /** What Kubernetes gives every pod for a Service called squall-server, or squall-server-a. */
  private static final Pattern SERVICE_LINK =
      Pattern.compile(
          "_(SERVICE_HOST|SERVICE_PORT(_\\w+)?|PORT_\\d+_(TCP|UDP|SCTP)(_\\w+)?)=|_PORT=\\w+://");

  /** {@code base} is the folder that a relative path starts from. */
  private record Value(JsonNode node, String origin, Path base) {}

  private final Map<String, Value> unread = new LinkedHashMap<>();
  private final Path file;

  private NamedValues(Path file, JsonNode table) {
    this.file = file;
    Path folder = file.toAbsolutePath().resolveSibling("");
    for (var entry : table.properties()) {
      unread.put(
          entry.getKey(), new Value(entry.getValue(), entry.getKey() + " in " + file, folder));
    }
  }

  /** Reads a TOML file. */
  public static NamedValues read(Path file) throws IOException {
    return parse(file, Files.readAllBytes(file));
  }

  /** As if that file held these bytes. */
  static NamedValues parse(Path file, byte[] toml) throws IOException {
    try {
      return new NamedValues(file, new TomlMapper().readTree(toml));
    } catch (JacksonException e) {
      JsonLocation at = e.getLocation();
      throw new IllegalArgumentException(
          "%s is not valid TOML%s: %s"
              .formatted(
                  file, at == null ? "" : " at line " + at.getLineNr(), e.getOriginalMessage()));
    }
  }

  /** SQUALL_SERVER_PEER_LISTEN sets peer_listen, and so on. */
  public NamedValues withEnvironment(Map<String, String> environment) {
    environment.forEach(
        (name, text) -> {
          if (isVariable(name)
              && !text.isEmpty()
              && !SERVICE_LINK.matcher(name + "=" + text).find()) {
            put(name.substring(VARIABLE_PREFIX.length()).toLowerCase(Locale.ROOT), text, name);
          }
        });
    return this;
  }

  public NamedValues withFlags(Map<String, String> flags) {
    flags.forEach((key, text) -> put(key, text, "the flag for " + key));
    return this;
  }

  /** The variable of the environment that sets a key. */
  public static String variable(String key) {
    return VARIABLE_PREFIX + key.toUpperCase(Locale.ROOT);
  }

  /** Whether a variable of the environment would change a server's settings. */
  public static boolean isVariable(String name) {
    return name.startsWith(VARIABLE_PREFIX);
  }

  /** The parser refuses a value by throwing IllegalArgumentException. */
  <T> Optional<T> optional(String key, Function<String, T> parser) {
    return take(key, value -> parser.apply(text(value)));
  }

  <T> T required(String key, Function<String, T> parser) {
    return optional(key, parser)
        .orElseThrow(() -> new IllegalArgumentException(file + " lacks the setting " + key + "."));
  }

  Optional<Path> path(String key) {
    return take(key, value -> value.base().resolve(text(value)).normalize());
  }

  Path besideFile(String name) {
    return file.toAbsolutePath().resolveSibling(name).normalize();
  }

  /** The tables of an array, each read in full. */
  <T> List<T> tables(String key, Function<NamedValues, T> reader) {
    List<T> items = new ArrayList<>();
    for (JsonNode node : take(key, Value::node).orElseGet(MissingNode::getInstance)) {
      NamedValues table = new NamedValues(file, node);
      items.add(reader.apply(table));
      table.checkAllRead();
    }
    return items;
  }

  void checkAllRead() {
    if (!unread.isEmpty()) {
      Value value = unread.values().iterator().next();
      throw new IllegalArgumentException(
          "There is no such setting as " + value.origin() + ". docs/operations.md lists them.");
    }
  }

  static Function<String, Long> between(long min, long max) {
    return text -> {
      Long number = Longs.tryParse(text);
      if (number == null || number < min || number > max) {
        throw new IllegalArgumentException(
            "'%s' is not a whole number from %d to %d.".formatted(text, min, max));
      }
      return number;
    };
  }

  static Function<String, String> oneOf(String... choices) {
    return text -> {
      if (!List.of(choices).contains(text)) {
        throw new IllegalArgumentException(
            "'%s' is not one of: %s.".formatted(text, String.join(", ", choices)));
      }
      return text;
    };
  }

  static Function<String, Boolean> truth() {
    return oneOf("true", "false").andThen(Boolean::valueOf);
  }

  private <T> Optional<T> take(String key, Function<Value, T> parser) {
    Value value = unread.remove(key);
    try {
      return Optional.ofNullable(value).map(parser);
    } catch (IllegalArgumentException e) {
      throw new IllegalArgumentException(
          "Check " + (value == null ? key : value.origin()) + ": " + e.getMessage(), e);
    }
  }

  private void put(String key, String text, String origin) {
    unread.put(key, new Value(TextNode.valueOf(text), origin, Path.of("").toAbsolutePath()));
  }

  private static String text(Value value) {
    if (!value.node().isValueNode()) {
      throw new IllegalArgumentException("it must be a single value.");
    }
    return value.node().asText();
  }
}
