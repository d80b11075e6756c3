package squall.cli;

import static java.util.stream.Collectors.toMap;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.time.Instant;
import java.util.HashMap;
import java.util.Map;
import java.util.regex.Pattern;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import squall.api.SubmitRequest;
import squall.api.SubmitSweepRequest;
import squall.cli.testing.Launcher;

/** Arguments and variables come through the launcher and Java as the user gave them. */
@Timeout(120)
class InvocationTest {
  @AutoClose private final FakeCluster cluster = new FakeCluster();

  InvocationTest() throws IOException {}

  private Launcher.Result shell(String line) throws Exception {
    return Launcher.inShell(cluster.desk().environment(), line);
  }

  private static void write(Path file, String text) throws IOException {
    Files.createDirectories(file.resolveSibling(""));
    assertThat(Files.writeString(file, text).toFile().setExecutable(true)).isTrue();
  }

  /** The real scripts, with a Java that only prints its environment. */
  @ParameterizedTest
  @CsvSource({"squall, squall, tools", "tools/release-launcher.sh, bin/squall, lib"})
  void noVariableOfALauncherReplacesTheUsers(
      String source, String launcher, String library, @TempDir Path root) throws Exception {
    String script = Files.readString(Path.of("..", source));
    String functions = Files.readString(Path.of("../tools/launch.sh"));
    write(root.resolve(launcher), script);
    write(root.resolve(library + "/launch.sh"), functions);
    write(root.resolve("runtime/bin/java"), "#!/usr/bin/env bash\nexec env\n");
    write(root.resolve("runtime/bin/javac"), "");
    write(root.resolve("runtime/release"), "JAVA_VERSION=\"25\"\n");
    write(root.resolve(".squall/current"), "b\n");
    write(root.resolve(".squall/builds/b/started"), "");
    Files.setLastModifiedTime(
        root.resolve(".squall/builds/b/started"), FileTime.from(Instant.now().plusSeconds(60)));
    Map<String, String> users =
        Pattern.compile("\\b(?!squall_)[a-z][a-z_]*\\b")
            .matcher(script + functions)
            .results()
            .collect(toMap(word -> word.group(), _ -> "my own", (a, _) -> a));
    Map<String, String> variables = new HashMap<>(users);
    variables.put("SQUALL_JAVA_HOME", root.resolve("runtime").toString());

    String seen = Launcher.inShell(variables, root.resolve(launcher) + " submit").ok();

    assertThat(users.keySet())
        .contains("build", "jdk")
        .allMatch(name -> seen.lines().anyMatch((name + "=my own")::equals));
  }

  @Test
  void aJobGetsTheUsersLocaleAndNotTheLaunchers() throws Exception {
    shell("LC_ALL=POSIX \"$0\" submit --env LC_ALL -- true").ok();

    assertThat(cluster.received(SubmitRequest.class).getLast().getJobs(0).getEnvMap())
        .containsEntry("LC_ALL", "POSIX");
    assertThat(shell("unset LC_ALL; \"$0\" submit --env LC_ALL -- true").err())
        .contains("KEY=VALUE");
  }

  @ParameterizedTest
  @ValueSource(strings = {"JAVA_TOOL_OPTIONS", "JDK_JAVA_OPTIONS", "_JAVA_OPTIONS"})
  void optionsForOtherJavaProgramsStopNoCommandAndStillReachAJob(String name) throws Exception {
    shell("%s=-XX:+UseG1GC \"$0\" submit --env %s -- true".formatted(name, name)).ok();

    assertThat(cluster.received(SubmitRequest.class).getLast().getJobs(0).getEnvMap())
        .containsEntry(name, "-XX:+UseG1GC");
  }

  @Test
  void javasOwnComplaintIsNotTakenForAResult() throws Exception {
    Launcher.Result result = shell("SQUALL_JAVA_OPTS=-XX:+UseG1GC \"$0\" submit -- true");

    assertThat(result.out()).isEmpty();
    assertThat(result.err()).contains("collector");
  }

  @Test
  void bytesThatAreNotUtf8AreRefusedAndNotReplaced() throws Exception {
    assertThat(shell("\"$0\" submit -- echo $'caf\\xe9'").err()).contains("is not UTF-8");
    assertThat(shell("A=$'caf\\xe9' \"$0\" submit --env A -- true").err()).contains("is not UTF-8");
    assertThat(cluster.received(Object.class)).isEmpty();

    shell("\"$0\" submit -- grep $'\\xef\\xbf\\xbd'").ok();
  }

  @Test
  void aTimeZoneMeansWhatItDoesToTheSystem() throws Exception {
    shell("TZ=GMT+3 \"$0\" submit --array 1 --deadline 2099-01-01T12:00 -- true").ok();

    assertThat(cluster.received(SubmitSweepRequest.class).getLast().getOptions().getDeadlineMs())
        .isEqualTo(Instant.parse("2099-01-01T15:00:00Z").toEpochMilli());
  }
}
