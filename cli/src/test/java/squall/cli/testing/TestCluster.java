package squall.cli.testing;

import static org.awaitility.Awaitility.await;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.stream.Stream;
import squall.cli.host.LocalCluster;
import squall.cli.host.Processes;
import squall.client.SquallClient;

/** Real servers and workers, started by `squall up`. A start takes seconds, so share one. */
public final class TestCluster implements AutoCloseable {
  private static final HttpClient HTTP =
      HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();
  private static final Duration PATIENCE = Duration.ofMinutes(2);

  private final Path dir;

  private TestCluster(Path dir) {
    this.dir = dir;
  }

  /** Takes the options of `up`, apart from --dir and --port. */
  public static TestCluster start(Path dir, String... options) {
    TestCluster cluster = new TestCluster(dir);
    Launcher.Result result =
        cluster.up(concat(options, "--port", Integer.toString(Ports.reserve())));
    if (result.exitCode() != 0) {
      cluster.close();
    }
    result.ok();
    return cluster;
  }

  /** Waits generously, since a busy machine is no failure. */
  public static void eventually(Callable<Boolean> condition) {
    await().atMost(PATIENCE).until(condition);
  }

  public Launcher.Result up(String... options) {
    return Launcher.run(concat(new String[] {"up", "--dir", dir.toString()}, options));
  }

  public Launcher.Result down() {
    return Launcher.run("down", "--dir", dir.toString());
  }

  /** Runs a command against this cluster, as its admin. */
  public Launcher.Result squall(String... args) {
    return Launcher.run(Map.of("SQUALL_CLUSTER", dir.toString()), args);
  }

  /** The admin's client. Close it after use. */
  public SquallClient connect() {
    return SquallClient.connect(file().connection());
  }

  public Path dir() {
    return dir;
  }

  /** Its cluster.json. */
  public LocalCluster file() {
    try {
      return LocalCluster.read(dir).orElseThrow();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** From 0. */
  public LocalCluster.Server server(int index) {
    return file().servers().get(index);
  }

  public LocalCluster.Worker worker(int index) {
    return file().workers().get(index);
  }

  public HttpResponse<String> get(int server, String token, String path)
      throws IOException, InterruptedException {
    return HTTP.send(request(server, token, path).build(), HttpResponse.BodyHandlers.ofString());
  }

  public HttpResponse<String> post(int server, String token, String path, String json)
      throws IOException, InterruptedException {
    HttpRequest request =
        request(server, token, path).POST(HttpRequest.BodyPublishers.ofString(json)).build();
    return HTTP.send(request, HttpResponse.BodyHandlers.ofString());
  }

  /** As `kill -9` does. Returns once the process has ended. */
  public void kill(LocalCluster.Part part) {
    for (ProcessHandle process : Processes.running(part)) {
      process.destroyForcibly();
      eventually(() -> Processes.hasEnded(process));
    }
  }

  /** Sends a signal by name, such as STOP, CONT or TERM. */
  public void signal(LocalCluster.Part part, String signal)
      throws IOException, InterruptedException {
    for (ProcessHandle process : Processes.running(part)) {
      Processes.signal(process, signal);
    }
  }

  /** Starts a part again from its recorded command, and does not wait for it. */
  public Process restart(LocalCluster.Part part) throws IOException {
    return Processes.start(part.command(), Path.of(part.log()), Launcher.environment(Map.of()));
  }

  public void awaitHealthy(int server) {
    await()
        .atMost(PATIENCE)
        .ignoreExceptions()
        .until(() -> get(server, "", "/healthz").statusCode() == 200);
  }

  @Override
  public void close() {
    down();
  }

  private HttpRequest.Builder request(int server, String token, String path) {
    return HttpRequest.newBuilder(URI.create(server(server).url() + path))
        .timeout(PATIENCE)
        .header("Authorization", "Bearer " + token);
  }

  private static String[] concat(String[] first, String... rest) {
    return Stream.concat(Stream.of(first), Stream.of(rest)).toArray(String[]::new);
  }
}
