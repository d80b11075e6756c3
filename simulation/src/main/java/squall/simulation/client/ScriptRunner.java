package squall.simulation.client;

import java.util.ArrayList;
import java.util.List;
import squall.api.Lease;
import squall.api.Outcome;
import squall.worker.Ending;
import squall.worker.Runner;
import squall.worker.Scheduler;

/** Runs each job's {@link Script} on timers. */
final class ScriptRunner implements Runner {
  private static final int KILLED = 137;

  private final Scheduler scheduler;
  private final List<Lease> started = new ArrayList<>();
  private int running;

  ScriptRunner(Scheduler scheduler) {
    this.scheduler = scheduler;
  }

  @Override
  public Run start(Lease lease, Events events) {
    started.add(lease);
    running++;
    Copy copy = new Copy(new Progress(lease), events);
    copy.work();
    return copy;
  }

  List<Lease> started() {
    return List.copyOf(started);
  }

  int running() {
    return running;
  }

  private final class Copy implements Run {
    private final Progress progress;
    private final Events events;
    private boolean ended;

    Copy(Progress progress, Events events) {
      this.progress = progress;
      this.events = events;
    }

    void work() {
      scheduler.schedule(
          progress.advance(),
          () -> {
            if (progress.isDone()) {
              exit(Ending.exited(progress.exitCode(), progress.output()));
            } else if (!ended) {
              events.saved(progress.checkpoint());
              work();
            }
          });
    }

    @Override
    public boolean askToSave() {
      return false;
    }

    @Override
    public void stop(Outcome reason) {
      scheduler.execute(() -> end(Ending.exited(KILLED, "")));
    }

    @Override
    public String tail() {
      return "";
    }

    private void exit(Ending ending) {
      int finallyMs = Script.finallyMs(progress.lease);
      if (finallyMs == 0 || ended) {
        end(ending);
      } else {
        events.decided(ending);
        events.beforeFinally(ending, () -> scheduler.schedule(finallyMs, () -> end(ending)));
      }
    }

    private void end(Ending ending) {
      if (!ended) {
        ended = true;
        running--;
        events.ended(ending);
      }
    }
  }
}
