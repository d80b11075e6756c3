package squall.cli;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.OutputStream;
import java.io.PrintStream;
import java.util.Map;

/** Runs the squall command in this JVM, with only the environment that a test gives it. */
public record Desk(Map<String, String> environment) {
  /** What a command left behind. */
  public record Run(int exitCode, String out, String err) {}

  public Run run(String... args) {
    return feed(new byte[0], args);
  }

  public Run feed(byte[] input, String... args) {
    ByteArrayOutputStream out = new ByteArrayOutputStream();
    Run run = run(input, out, args);
    return new Run(run.exitCode(), out.toString(UTF_8), run.err());
  }

  /** The results go to {@code out} alone. */
  public Run runInto(OutputStream out, String... args) {
    return run(new byte[0], out, args);
  }

  private Run run(byte[] input, OutputStream out, String... args) {
    ByteArrayOutputStream err = new ByteArrayOutputStream();
    PrintStream errors = new PrintStream(err, true, UTF_8);
    Terminal terminal =
        new Terminal(new ByteArrayInputStream(input), out, errors, environment, false, false);
    return new Run(Main.run(terminal, args), "", err.toString(UTF_8));
  }
}
