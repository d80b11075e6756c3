import java.util.concurrent.Executors;
import squall.api.Lease;
import squall.api.Outcome;
import squall.client.Channels;
import squall.client.ConnectionSettings;
import squall.worker.AttemptResult;
import squall.worker.Runner;
import squall.worker.Scheduler;
import squall.worker.ThreadScheduler;
import squall.worker.Worker;
import squall.worker.WorkerConfig;
import squall.worker.network.NetworkLink;

/**
 * Real workers whose jobs are timers, so that one host can end millions. It makes results up: use
 * it only on a cluster that was started for a measurement. Takes MACHINES SLOTS, and perhaps the
 * shortest and the longest job in milliseconds.
 */
void main(String[] args) throws InterruptedException {
  int machines = Integer.parseInt(args[0]);
  int slots = Integer.parseInt(args[1]);
  long shortestMs = args.length > 2 ? Long.parseLong(args[2]) : 0;
  long longestMs = args.length > 3 ? Long.parseLong(args[3]) : shortestMs;
  Channels channels = new Channels(ConnectionSettings.fromEnvironment(), 2);
  for (int i = 0; i < machines; i++) {
    Scheduler scheduler =
        new ThreadScheduler(
            Executors.newSingleThreadScheduledExecutor(), Throwable::printStackTrace);
    NetworkLink link = new NetworkLink(channels, scheduler);
    String name = "timer-" + ProcessHandle.current().pid() + "-" + i;
    WorkerConfig settings = WorkerConfig.of(name, slots);
    Runner runner =
        (lease, events) ->
            start(scheduler, scheduler.random().nextLong(shortestMs, longestMs + 1), lease, events);
    scheduler.execute(new Worker(settings, scheduler, link, runner, IO::println)::start);
  }
  Thread.currentThread().join();
}

Runner.Run start(Scheduler scheduler, long runMs, Lease lease, Runner.Events events) {
  scheduler.schedule(runMs, () -> events.ended(ending(lease)));
  return new Runner.Run() {
    @Override
    public boolean askToSave() {
      return false;
    }

    @Override
    public void stop(Outcome reason) {}

    @Override
    public void fail(Outcome how, String why) {}

    @Override
    public String tail() {
      return "";
    }
  };
}

/** One firmware in twelve fails a seventh of its tests, and one job in 701 fails on any. */
AttemptResult ending(Lease lease) {
  int index = lease.getIndex();
  String start = "running " + String.join(" ", lease.getCommandList()) + "\n";
  if (lease.getParamsOrDefault("firmware", "").equals("4.2") && index % 7 == 2) {
    return AttemptResult.exited(
        1, start + "error: watchdog fired after " + index % 9_000 + " ms\n");
  }
  return index % 701 == 700
      ? AttemptResult.exited(2, start + "error: cannot open /mnt/lab/" + index + "/trace.bin\n")
      : AttemptResult.exited(0, start + "all 214 checks passed\n");
}
