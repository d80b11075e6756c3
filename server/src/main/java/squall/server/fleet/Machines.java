package squall.server.fleet;

import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import squall.api.FitReply;
import squall.api.Machine;
import squall.api.Tail;
import squall.core.proto.Shape;
import squall.server.proto.TailRequest;

/** Questions about connected machines, asked of every server. Call it on the front's loop. */
public interface Machines {
  /** How many could run a job of this shape if they were empty, and if none, what they lack. */
  CompletableFuture<FitReply> fit(Shape shape);

  /**
   * How many have room for such a job, and leave it to others because of what they have failed.
   * Outside sweeps, {@code sweep} is empty.
   */
  CompletableFuture<Integer> abstaining(Shape shape, String sweep, String queue);

  /** Asks a job's worker about it. Empty if that does not answer within 2 s. */
  CompletableFuture<Optional<Tail>> ask(TailRequest request);

  /** The end of a running job's output, likewise. */
  default CompletableFuture<Optional<Tail>> tail(String worker, String jobId) {
    return ask(TailRequest.newBuilder().setWorker(worker).setJobId(jobId).build());
  }

  /**
   * The slow machines and those that are suspected of it: the one with that name, or with "" a few.
   */
  CompletableFuture<List<Machine>> slow(String name);

  FleetGrowth growth();
}
