package squall.cli.host;

import static java.util.Comparator.comparing;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpRequest.BodyPublishers;
import java.net.http.HttpResponse;
import java.nio.file.FileSystem;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.assertj.core.api.SoftAssertions;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import squall.cli.testing.Launcher;
import squall.cli.testing.Ports;

/** The archives are made by tools/record_release.py. */
class StoredByReleasesTest {
  private static final ObjectMapper JSON = new ObjectMapper();

  @AutoClose
  private final HttpClient http =
      HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();

  private final int port = Ports.reserve();
  private final Map<String, JsonNode> epochs = new HashMap<>();
  private final Path dir;

  StoredByReleasesTest(@TempDir Path dir) {
    this.dir = dir;
  }

  @ParameterizedTest
  @CsvSource({
    "0.1.0, false",
    "71fcb14, false",
    "359f3ef, true",
    "25e4e1a, true",
    "a1889290, true",
    "b9309d5a, true",
    "f32f5017, true",
    "0.3.0, true",
    "0.4.0, true",
    "0.5.0, true",
    "f2ec0117, true"
  })
  void onAReleasesDataThisVersionAnswersAsThatReleaseDid(String release, boolean epochsSkip)
      throws Exception {
    unpack(Path.of("src/test/resources/releases", release + ".zip"));
    JsonNode calls = JSON.readTree(dir.resolve("calls.json").toFile());
    assertThat(calls).isNotEmpty();

    Process server = start();
    try {
      awaitHealthy(server);
      for (JsonNode call : calls) {
        String path = call.get("path").asText();
        if (call.has("token")) {
          assertThat(send(path, call.get("body"), call.get("token").asText()).statusCode())
              .as("the status of %s", call)
              .isEqualTo(call.get("status").asInt());
          continue;
        }
        HttpResponse<String> response =
            send(path, withTodaysEpoch(path, withAnAge(call.get("body"))));
        assertThat(response.statusCode()).as("%s: %s", path, response.body()).isEqualTo(200);
        JsonNode reply = JSON.readTree(response.body());
        if (path.equals("/v1/leases")) {
          List.of(call.at("/reply/leases"), reply.path("leases"))
              .forEach(StoredByReleasesTest::sortByQueue);
        }
        if (epochsSkip && path.equals("/v1/leases")) {
          takeSkipsOut(call.at("/reply/leases"), reply.path("leases"));
        }
        if (path.equals("/v1/jobs") && !call.get("body").has("key")) {
          assertThat(reply.get("ids")).as("new IDs").hasSameSizeAs(call.at("/reply/ids"));
          for (JsonNode id : reply.get("ids")) {
            assertThat(calls.toString()).as("stored IDs").doesNotContain(id.toString());
            assertThat(
                    JSON.readTree(send(path + "/" + id.asText(), JSON.nullNode()).body())
                        .at("/spec/command"))
                .isEqualTo(call.at("/body/jobs/0/command"));
          }
        } else {
          assertHoldsAllOf(call.get("reply"), reply, path);
        }
      }
    } finally {
      server.destroyForcibly().waitFor();
    }
  }

  /**
   * The release left suites whose cases had failed before a retry, a save, a hand-back, a cancel or
   * a rerun. Each then passes, skips or omits the failed case. It also left suspects, provisional
   * failures, and merges whose sources were deleted. From f2ec0117 on, some jobs were updated too.
   */
  @ParameterizedTest
  @ValueSource(strings = {"0.5.0", "f2ec0117"})
  void jobsThatAReleaseLeftUnfinishedGetTheVerdictsThatItWouldHaveGiven(String release)
      throws Exception {
    unpack(Path.of("src/test/resources/releases", release + ".zip"));
    JsonNode verdicts = JSON.readTree(dir.resolve("verdicts.json").toFile());
    assertThat(verdicts).isNotEmpty();

    Process server = start();
    try {
      awaitHealthy(server);
      Launcher.run(access(), "store", "set", "file://" + dir.resolve("store"), "--only").ok();
      for (String queue : Set.copyOf(verdicts.findValuesAsText("queue"))) {
        Launcher.run(access(), "release", "--queue", queue).ok();
      }
      Process worker = startWorker();
      try {
        SoftAssertions softly = new SoftAssertions();
        for (JsonNode verdict : verdicts) {
          JsonNode job = awaitEnd(verdict.get("id").asText());
          softly
              .assertThat(List.of(job.get("state").asText(), job.path("flaky").asBoolean()))
              .as("the state and flakiness of %s, which is now %s", verdict, job)
              .isEqualTo(List.of(verdict.get("state").asText(), verdict.get("flaky").asBoolean()));
        }
        softly.assertAll();
      } finally {
        worker.destroy();
        worker.waitFor();
      }
    } finally {
      server.destroyForcibly().waitFor();
    }
  }

  /** These archives are made by tools/record_halts.py. */
  @ParameterizedTest
  @CsvSource({
    "elsewhere-logged, 3",
    "elsewhere-saved, 4",
    "nameless-logged, 3",
    "nameless-saved, 4"
  })
  void aClusterThatAReleaseHaltedOnAtEveryStartRunsAllItsJobs(String cause, int jobs)
      throws Exception {
    unpack(Path.of("src/test/resources/releases", "halted-" + cause + ".zip"));

    Process server = start();
    try {
      awaitHealthy(server);
      // The old workers are gone, and the recorded leases would last for ten minutes.
      for (JsonNode job : listAll()) {
        if (job.get("state").asText().equals("JOB_STATE_RUNNING")) {
          JsonNode epoch = JSON.createObjectNode().set("epoch", job.get("epoch"));
          send("/v1/jobs/" + job.get("id").asText() + "/release", epoch);
        }
      }
      Process worker = startWorker();
      try {
        assertThat(listAll().valueStream().map(job -> awaitEnd(job.get("id").asText())))
            .map(job -> job.get("state").asText())
            .hasSize(jobs)
            .containsOnly("JOB_STATE_SUCCEEDED");
      } finally {
        worker.destroy();
        worker.waitFor();
      }
    } finally {
      server.destroyForcibly().waitFor();
    }
  }

  private JsonNode listAll() throws IOException, InterruptedException {
    JsonNode all = JSON.readTree("{\"selector\": {\"queue\": \"default\"}}");
    return JSON.readTree(send("/v1/query/list", all).body()).get("jobs");
  }

  private void awaitHealthy(Process server) {
    await()
        .atMost(Duration.ofMinutes(2))
        .failFast("the server has exited", () -> !server.isAlive())
        .ignoreExceptions()
        .until(() -> send("/healthz", JSON.nullNode()).statusCode() == 200);
  }

  private JsonNode awaitEnd(String id) {
    return await(id)
        .atMost(Duration.ofMinutes(2))
        .pollDelay(Duration.ZERO)
        .until(
            () -> JSON.readTree(send("/v1/jobs/" + id, JSON.nullNode()).body()),
            job -> job.path("state").asText().matches("JOB_STATE_(SUCCEEDED|FAILED|CANCELLED)"));
  }

  /**
   * The release was started again where it had run, and this version is started elsewhere. That is
   * like a reboot, after which new leases' epochs skip ahead.
   */
  private void takeSkipsOut(JsonNode then, JsonNode now) {
    assertThat(now).hasSameSizeAs(then);
    for (int i = 0; i < then.size(); i++) {
      ObjectNode lease = (ObjectNode) now.get(i);
      assertThat(lease.get("epoch").asLong())
          .isGreaterThanOrEqualTo(then.get(i).get("epoch").asLong());
      epochs.put("/v1/jobs/" + lease.get("jobId").asText() + "/complete", lease.get("epoch"));
      lease.set("epoch", then.get(i).get("epoch"));
    }
  }

  /** Each queue's leases are a grant of their own, and an answer takes those as they come. */
  private static void sortByQueue(JsonNode leases) {
    List<JsonNode> sorted =
        leases.valueStream().sorted(comparing(it -> it.at("/spec/queue").asText())).toList();
    ((ArrayNode) leases).removeAll().addAll(sorted);
  }

  private JsonNode withTodaysEpoch(String path, JsonNode body) {
    return epochs.containsKey(path)
        ? body.<ObjectNode>deepCopy().set("epoch", epochs.get(path))
        : body;
  }

  /** A queue's delete must now say how old its jobs are to be. Those releases took any. */
  private static JsonNode withAnAge(JsonNode body) {
    return body.path("verb").asText().equals("VERB_DELETE") && body.path("selector").has("queue")
        ? body.<ObjectNode>deepCopy().put("olderThanMs", 0)
        : body;
  }

  /** A later version may add fields. */
  private static void assertHoldsAllOf(JsonNode then, JsonNode now, String where) {
    if (then.isObject()) {
      then.forEachEntry((key, value) -> assertHoldsAllOf(value, now.path(key), where + " " + key));
    } else if (then.isArray()) {
      assertThat(now).as(where).hasSameSizeAs(then);
      for (int i = 0; i < then.size(); i++) {
        assertHoldsAllOf(then.get(i), now.get(i), where + " " + i);
      }
    } else {
      assertThat(now.toString()).as(where).isEqualTo(then.toString());
    }
  }

  private void unpack(Path archive) throws IOException {
    try (FileSystem zip = FileSystems.newFileSystem(archive);
        Stream<Path> paths = Files.walk(zip.getPath(""))) {
      for (Path file : paths.filter(Files::isRegularFile).toList()) {
        Path copy = dir.resolve(file.toString());
        Files.createDirectories(copy.resolveSibling(""));
        Files.copy(file, copy);
      }
    }
  }

  private Process start() throws IOException {
    List<String> command =
        List.of(
            Launcher.script().toString(),
            "server",
            "--config=" + dir.resolve("a/server.toml"),
            "--listen=127.0.0.1:" + port,
            "--peer-listen=127.0.0.1:" + (port + 1));
    return Processes.start(command, dir.resolve("a.log"), Launcher.environment(Map.of()));
  }

  private Process startWorker() throws IOException {
    List<String> command =
        List.of(
            Launcher.script().toString(),
            "worker",
            "--servers=http://127.0.0.1:" + port,
            "--token-file=" + dir.resolve("worker.token"),
            "--name=after",
            "--slots=64",
            "--label=real=yes",
            "--no-confine",
            "--no-cleaner",
            "--work-dir=" + dir.resolve("work"));
    return Processes.start(command, dir.resolve("worker.log"), Launcher.environment(Map.of()));
  }

  private Map<String, String> access() throws IOException {
    return Map.of("SQUALL_SERVERS", "http://127.0.0.1:" + port, "SQUALL_TOKEN", token());
  }

  private String token() throws IOException {
    return Files.readString(dir.resolve("admin.token")).strip();
  }

  private HttpResponse<String> send(String path, JsonNode body)
      throws IOException, InterruptedException {
    return send(path, body, token());
  }

  private HttpResponse<String> send(String path, JsonNode body, String token)
      throws IOException, InterruptedException {
    HttpRequest.Builder request =
        HttpRequest.newBuilder(URI.create("http://127.0.0.1:" + port + path))
            .header("Authorization", "Bearer " + token);
    if (!body.isNull()) {
      request.POST(BodyPublishers.ofString(body.toString()));
    }
    return http.send(request.build(), HttpResponse.BodyHandlers.ofString());
  }
}
