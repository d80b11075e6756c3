package squall.cli.testing;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Splitter;
import com.google.common.base.Suppliers;
import java.io.ByteArrayOutputStream;
import java.io.File;
import java.io.IOException;
import java.io.InputStream;
import java.io.PrintStream;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Supplier;
import java.util.jar.Attributes;
import java.util.jar.JarOutputStream;
import java.util.jar.Manifest;
import squall.cli.Main;
import squall.cli.Terminal;
import squall.cli.output.Text;

/**
 * The squall command for tests. Its script starts the JVM as the real launcher does, but on the
 * classes under test, since a build inside the build would change them underfoot.
 */
public final class Launcher {
  /** Short-lived test servers start sooner without the optimising compiler. */
  private static final String JAVA_OPTS =
      "-XX:TieredStopAtLevel=1 -Xms32m -Xmx512m -XX:ActiveProcessorCount=2";

  private static final Supplier<Path> SCRIPT = Suppliers.memoize(Launcher::writeScript);

  /** How a command ended. */
  public record Result(int exitCode, String out, String err) {
    /** What it printed, stripped. Fails the test unless it succeeded. */
    public String ok() {
      assertThat(exitCode).as("%s%s", err, out).isZero();
      return out.strip();
    }
  }

  private Launcher() {}

  public static Path script() {
    return SCRIPT.get();
  }

  /** This process's environment with no cluster named in it, and then {@code variables}. */
  public static Map<String, String> environment(Map<String, String> variables) {
    Map<String, String> environment = new HashMap<>(System.getenv());
    environment.keySet().removeIf(name -> name.startsWith("SQUALL_"));
    environment.put("SQUALL_JAVA_OPTS", JAVA_OPTS);
    environment.put("HOME", script().resolveSibling("home").toString());
    environment.putAll(variables);
    return environment;
  }

  /** Runs a command in this JVM, which is quick. The processes that it starts are real. */
  public static Result run(Map<String, String> variables, String... args) {
    System.setProperty("squall.launcher", script().toString());
    ByteArrayOutputStream out = new ByteArrayOutputStream();
    ByteArrayOutputStream err = new ByteArrayOutputStream();
    Terminal terminal =
        new Terminal(
            InputStream.nullInputStream(),
            out,
            new PrintStream(err, true, UTF_8),
            environment(variables),
            false,
            false);
    return new Result(Main.run(terminal, args), out.toString(UTF_8), err.toString(UTF_8));
  }

  public static Result run(String... args) {
    return run(Map.of(), args);
  }

  /** Runs a line of bash, in which "$0" is the command. Its messages must be short. */
  public static Result inShell(Map<String, String> variables, String line)
      throws IOException, InterruptedException {
    ProcessBuilder shell = new ProcessBuilder("bash", "-c", line, script().toString());
    shell.environment().clear();
    shell.environment().putAll(environment(variables));
    Process process = shell.start();
    process.getOutputStream().close();
    String out = new String(process.getInputStream().readAllBytes(), UTF_8);
    String err = new String(process.getErrorStream().readAllBytes(), UTF_8);
    return new Result(process.waitFor(), out, err);
  }

  private static Path writeScript() {
    try {
      Path build = Files.createTempDirectory(Path.of("target").toAbsolutePath(), "launcher");
      writeClassPathJar(Files.createDirectory(build.resolve("lib")).resolve("squall.jar"));
      Path script = build.resolve("squall");
      Files.writeString(
          script,
          """
          #!/usr/bin/env bash
          source %s
          jdk=%s
          launch "$0" "${0%%/*}" "$@"
          """
              .formatted(
                  Text.shell(Path.of("../tools/launch.sh").toRealPath().toString()),
                  Text.shell(System.getProperty("java.home"))));
      assertThat(script.toFile().setExecutable(true)).isTrue();
      return script;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static void writeClassPathJar(Path jar) throws IOException {
    Manifest manifest = new Manifest();
    manifest.getMainAttributes().put(Attributes.Name.MANIFEST_VERSION, "1.0");
    manifest
        .getMainAttributes()
        .put(
            Attributes.Name.CLASS_PATH,
            Splitter.on(File.pathSeparator)
                .omitEmptyStrings()
                .splitToStream(System.getProperty("java.class.path"))
                .map(entry -> Path.of(entry).toUri().toString())
                .collect(joining(" ")));
    new JarOutputStream(Files.newOutputStream(jar), manifest).close();
  }
}
