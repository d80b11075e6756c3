package squall.simulation.client;

import com.google.common.base.Splitter;
import io.grpc.Status;
import java.util.HashMap;
import java.util.Map;
import squall.api.Counts;
import squall.api.GetSweepRequest;
import squall.api.Job;
import squall.api.JobRequest;
import squall.api.Sweep;
import squall.simulation.check.Check;
import squall.simulation.cluster.Stage;
import squall.simulation.cluster.Wire;

/** Reads a job or its sweep right after someone had news of it, when a stale answer would show. */
public final class Reader {
  private final Stage stage;
  private final Wire wire;
  private final Map<String, Sweep> furthest = new HashMap<>();
  private long nextAtMs;

  /** It leaves about {@code gapMs} between two reads. */
  public Reader(Stage stage, Wire wire, int gapMs) {
    this.stage = stage;
    this.wire = wire;
    stage
        .history()
        .onNews(
            id -> {
              if (stage.nowMs() >= nextAtMs) {
                nextAtMs = stage.nowMs() + stage.between(0, 2 * gapMs);
                stage.after(stage.between(2, 5), () -> read(id));
              }
            });
  }

  private void read(String id) {
    if (id.contains(":") && stage.oneIn(3)) {
      readSweep(Splitter.on(':').splitToList(id).getFirst());
      return;
    }
    JobRequest request = JobRequest.newBuilder().setId(id).build();
    wire.<Job>call(
        (front, caller) -> front.jobs().getJob(request, caller),
        reply -> {
          if (reply.isOk()) {
            stage.history().read(reply.value(), reply.sentMs());
          } else if (reply.code() == Status.Code.NOT_FOUND) {
            stage.history().read(Job.newBuilder().setId(id).build(), reply.sentMs());
          }
        });
  }

  private void readSweep(String id) {
    GetSweepRequest request = GetSweepRequest.newBuilder().setId(id).build();
    Sweep before = furthest.getOrDefault(id, Sweep.getDefaultInstance());
    wire.<Sweep>call(
        (front, caller) -> front.jobs().getSweep(request, caller),
        reply -> {
          if (reply.isOk()) {
            check(before, reply.value(), stage.audit().truth().counts(id));
            furthest.merge(id, reply.value(), (a, b) -> ended(a) > ended(b) ? a : b);
          } else {
            // Any read may be refused under overload. The wire checks that a hint comes with that.
            boolean mayRepeat = reply.isInDoubt() || reply.isOverloaded();
            stage.trace().require(mayRepeat, Check.SAVED, "Sweep %s got %s", id, reply);
          }
        });
  }

  /** Its counters lie between those of an earlier answer and the truth. */
  private void check(Sweep before, Sweep read, Counts truth) {
    boolean right =
        read.getTotal() == read.getQueued() + read.getRunning() + ended(read)
            && (before.getTotal() == 0 || before.getTotal() == read.getTotal())
            && inOrder(before.getSucceeded(), read.getSucceeded(), truth.getSucceeded())
            && inOrder(before.getFailed(), read.getFailed(), truth.getFailed())
            && inOrder(before.getCancelled(), read.getCancelled(), truth.getCancelled());
    stage.trace().require(right, Check.COUNTS, "Read %s after %s, of %s", read, before, truth);
  }

  private static boolean inOrder(long least, long value, long most) {
    return least <= value && value <= most;
  }

  private static int ended(Sweep sweep) {
    return sweep.getSucceeded() + sweep.getFailed() + sweep.getCancelled();
  }
}
