package squall.cli.worker;

import static squall.cli.testing.TestCluster.eventually;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import squall.api.Attempt;
import squall.api.FleetRequest;
import squall.api.FleetsGrpc;
import squall.api.Ids;
import squall.api.Job;
import squall.api.Machine;
import squall.api.Outcome;
import squall.api.Sweep;
import squall.cli.testing.Launcher;
import squall.cli.testing.TestCluster;
import squall.client.SquallClient;

/** One test's corner of a shared cluster: real workers that run only that test's jobs. */
final class Yard implements AutoCloseable {
  /** The test's own folder, which its jobs know as $DIR. */
  final Path dir;

  final SquallClient client;
  private final TestCluster cluster;
  private final String label;
  private final List<Process> workers = new ArrayList<>();

  Yard(TestCluster cluster, Path dir) {
    this.cluster = cluster;
    this.dir = dir;
    client = cluster.connect();
    label = String.valueOf(dir.getFileName());
  }

  /** Starts a worker, whose log goes to NAME.log. */
  Process worker(String name, String... options) throws IOException {
    return workerUnder(List.of(), name, options);
  }

  /** Starts a worker through a command that changes its circumstances, such as prlimit. */
  Process workerUnder(List<String> wrapper, String name, String... options) throws IOException {
    List<String> command = new ArrayList<>(wrapper);
    command.addAll(List.of(Launcher.script().toString(), "worker"));
    command.addAll(List.of("--name", name, "--label", "yard=" + label));
    command.addAll(List.of("--no-cleaner", "--work-dir", dir.resolve("work").toString()));
    command.addAll(List.of(options));
    ProcessBuilder builder = new ProcessBuilder(command).redirectErrorStream(true);
    builder.redirectOutput(ProcessBuilder.Redirect.appendTo(dir.resolve(name + ".log").toFile()));
    builder.environment().clear();
    builder
        .environment()
        .putAll(
            Launcher.environment(
                Map.of(
                    "SQUALL_SERVERS",
                    cluster.file().urls(),
                    "SQUALL_TOKEN",
                    cluster.file().workerToken())));
    workers.add(builder.start());
    return workers.getLast();
  }

  /** Submits a shell script, and returns the ID. */
  String submit(String script, String... options) {
    List<String> command = new ArrayList<>(List.of("submit", "--require", "yard=" + label));
    command.addAll(List.of("--env", "DIR=" + dir));
    command.addAll(List.of(options));
    command.addAll(List.of("--", "sh", "-c", script));
    return cluster.squall(command.toArray(String[]::new)).ok();
  }

  /** This yard's machines, as the operator sees them. */
  List<Machine> machines() {
    var request = FleetRequest.newBuilder().setMachines(100).putLabels("yard", label).build();
    return client.call(FleetsGrpc.getGetFleetMethod(), request).getMachinesList();
  }

  void awaitMachines(int count) {
    eventually(() -> machines().size() == count);
  }

  Job ended(String id) {
    eventually(() -> client.job(id).hasResult());
    return client.job(id);
  }

  /** Waits for a sweep whose indexes count from 1, and returns its jobs. */
  List<Job> endedSweep(String id) {
    eventually(
        () -> {
          Sweep sweep = client.sweep(id);
          return sweep.getQueued() + sweep.getRunning() == 0;
        });
    return jobs(id);
  }

  List<Job> jobs(String sweep) {
    return client.jobs(
        IntStream.rangeClosed(1, client.sweep(sweep).getTotal())
            .mapToObj(i -> Ids.ofSweepJob(sweep, i))
            .toList());
  }

  /** The lines of a file in the test's folder, or none if it does not exist yet. */
  List<String> lines(String name) {
    try {
      return Files.exists(dir.resolve(name)) ? Files.readAllLines(dir.resolve(name)) : List.of();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  static List<Outcome> outcomes(Job job) {
    return job.getAttemptsList().stream().map(Attempt::getOutcome).toList();
  }

  @Override
  public void close() {
    workers.forEach(Process::destroy);
    workers.forEach(worker -> worker.onExit().join());
    client.close();
  }
}
