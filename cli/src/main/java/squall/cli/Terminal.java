package squall.cli;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.protobuf.Message;
import java.io.BufferedOutputStream;
import java.io.FileDescriptor;
import java.io.FileOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.PrintStream;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.Map;
import java.util.Optional;
import squall.cli.output.ProtoJson;
import squall.cli.output.Text;
import squall.client.ClusterFinder;

/**
 * What a command has of the process around it. A command or mixin gets it by declaring a
 * constructor that takes it.
 *
 * @param out for results. Unlike System.out it reports a closed pipe or a full disk.
 * @param err for chatter, progress and errors
 * @param interactive whether {@code err} is a terminal that can redraw a line
 * @param colorful whether {@code out} may be coloured
 */
public record Terminal(
    InputStream in,
    OutputStream out,
    PrintStream err,
    Map<String, String> environment,
    boolean interactive,
    boolean colorful) {

  static Terminal system(PrintStream err) {
    Map<String, String> environment = Invocation.environment();
    boolean capable = !"dumb".equals(environment.get("TERM"));
    return new Terminal(
        System.in,
        new BufferedOutputStream(new FileOutputStream(FileDescriptor.out), 1 << 16),
        err,
        environment,
        capable && Boolean.getBoolean("squall.stderr.terminal"),
        capable
            && Boolean.getBoolean("squall.stdout.terminal")
            && environment.getOrDefault("NO_COLOR", "").isEmpty());
  }

  /** A variable of the environment, unless it is unset or empty. */
  public Optional<String> variable(String name) {
    return Optional.ofNullable(environment.get(name)).filter(value -> !value.isEmpty());
  }

  /** The folder that `squall up` uses by default. */
  public Path localClusterDir() {
    return new ClusterFinder(environment).defaultDir();
  }

  /** The folder of `squall server --join`, unless that is given another. */
  public Path joinedServerDir() {
    return localClusterDir().resolveSibling("server");
  }

  /** Prints a result, as it is. Pass what users wrote through {@link Text} first. */
  public void println(String text) {
    try {
      out.write((text + "\n").getBytes(UTF_8));
      out.flush();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Prints a message as one line of JSON, zero values included. */
  public void printJson(Message message) {
    println(ProtoJson.toString(message));
  }

  /** Tells the user something that is not a result. Control characters are made harmless. */
  public void note(String text) {
    err.println((interactive ? "\r\033[K" : "") + Text.block(text));
  }

  public void warn(String text) {
    note("squall: warning: " + text);
  }
}
