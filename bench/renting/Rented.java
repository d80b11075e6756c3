import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.stream.IntStream;
import squall.client.Channels;
import squall.client.ConnectionSettings;
import squall.rig.fleet.LoneMachines;
import squall.rig.scenario.ScenarioReader;
import squall.rig.scenario.Source;
import squall.rig.scenario.Workload;
import squall.worker.Scheduler;
import squall.worker.ThreadScheduler;
import squall.worker.Worker;
import squall.worker.WorkerConfig;
import squall.worker.network.NetworkLink;

/**
 * The machines of the stand-in cloud: real workers, with the rig's jobs. It takes a scenario, a
 * seed and a file, writes the estimates of the first source's sweep there, and prints that sweep's
 * true slot-seconds and its command. Then it obeys lines of "start NAME GROUP SLOTS PRICE" and
 * "stop NAME".
 */
void main(String[] args) throws IOException {
  Source source = ScenarioReader.read(Path.of(args[0]), null, null).sources().getFirst();
  describe(source, Long.parseLong(args[1]), Path.of(args[2]));
  Channels channels = new Channels(ConnectionSettings.fromEnvironment(), 2);
  Map<String, Runnable> stops = new HashMap<>();
  for (String line = IO.readln(); line != null; line = IO.readln()) {
    String[] words = line.split(" ", -1);
    if (words[0].equals("start")) {
      stops.put(words[1], start(words, channels));
    } else {
      stops.remove(words[1]).run();
    }
  }
  System.exit(0);
}

void describe(Source source, long seed, Path rows) throws IOException {
  Workload workload = new Workload(source);
  List<String> command = workload.sweep(0, seed).getCommandList();
  List<String> lines = new ArrayList<>(List.of("took"));
  double workMs = 0;
  for (int index : IntStream.rangeClosed(1, (int) source.count()).toArray()) {
    lines.add(workload.estimateMs(0, Workload.tokenAt(seed, index)) + "ms");
    String own = Integer.toString(index);
    workMs +=
        Workload.behaviour(command.stream().map(it -> it.replace("{index}", own)).toList()).runMs();
  }
  Files.write(rows, lines);
  IO.println(workMs / 1_000 + "\t" + String.join("\t", command));
}

/** Returns what makes it vanish. */
Runnable start(String[] words, Channels channels) {
  ScheduledExecutorService thread = Executors.newSingleThreadScheduledExecutor();
  Scheduler scheduler = new ThreadScheduler(thread, Throwable::printStackTrace);
  WorkerConfig settings =
      new WorkerConfig(
          words[1],
          Integer.parseInt(words[3]),
          0,
          Map.of("group", words[2]),
          List.of(),
          Map.of(),
          false,
          Duration.ZERO,
          Double.parseDouble(words[4]));
  NetworkLink link = new NetworkLink(channels, scheduler);
  Worker worker = new Worker(settings, scheduler, link, LoneMachines.runner(scheduler), _ -> {});
  scheduler.execute(worker::start);
  return () -> scheduler.execute(worker::vanish);
}
