package squall.simulation.client;

import java.util.List;
import java.util.function.Function;
import java.util.stream.IntStream;
import squall.api.Ids;
import squall.api.JobSpec;
import squall.api.RerunRequest;
import squall.api.Selector;
import squall.api.SubmitReply;
import squall.api.SubmitRequest;
import squall.api.SubmitSweepReply;
import squall.api.SubmitSweepRequest;
import squall.simulation.cluster.Wire;

/**
 * One keyed submission, whose reply is a {@code T}.
 *
 * @param altered the same key with other jobs
 * @param tokens one for each job, as its command will show
 */
public record Submission<T>(
    Wire.Call<T> call,
    Wire.Call<T> altered,
    Function<T, Receipt> receipt,
    List<Long> tokens,
    boolean mayCancelItself) {

  /** What was accepted. {@code sweep} is empty for plain jobs. */
  public record Receipt(String queue, String sweep, List<String> ids) {}

  /** The jobs are of one queue, and have the indexes from 0 in their commands. */
  public static Submission<SubmitReply> plain(int number, List<JobSpec> jobs) {
    SubmitRequest request = SubmitRequest.newBuilder().setKey(key(number)).addAllJobs(jobs).build();
    SubmitRequest altered = request.toBuilder().addJobs(jobs.getFirst()).build();
    return new Submission<>(
        (front, caller) -> front.jobs().submit(request, caller),
        (front, caller) -> front.jobs().submit(altered, caller),
        reply -> new Receipt(jobs.getFirst().getQueue(), "", List.copyOf(reply.getIdsList())),
        tokens(number, IntStream.range(0, jobs.size())),
        !jobs.getFirst().getAfter().isEmpty());
  }

  /** The sweep has the indexes from 1 to {@code total}. */
  public static Submission<SubmitSweepReply> sweep(
      int number, int total, SubmitSweepRequest.Builder draft) {
    SubmitSweepRequest request = draft.setKey(key(number)).build();
    SubmitSweepRequest altered =
        draft.setJob(request.getJob().toBuilder().addCommand("altered")).build();
    return new Submission<>(
        (front, caller) -> front.jobs().submitSweep(request, caller),
        (front, caller) -> front.jobs().submitSweep(altered, caller),
        reply -> receipt(request.getJob().getQueue(), reply),
        tokens(number, IntStream.rangeClosed(1, total)),
        !request.getJob().getAfter().isEmpty() || request.getOptions().getMaxFailures() > 0);
  }

  /** Takes every job of the original, whatever its state, so that its jobs are known beforehand. */
  static Submission<SubmitSweepReply> rerun(int number, Receipt original, List<Long> tokens) {
    Selector.Builder all =
        Selector.newBuilder()
            .setId(original.sweep())
            .putWhere("state", "queued,running,succeeded,failed,cancelled");
    RerunRequest request = RerunRequest.newBuilder().setKey(key(number)).setSelector(all).build();
    RerunRequest altered = request.toBuilder().setPriority(1).build();
    return new Submission<>(
        (front, caller) -> front.jobs().rerun(request, caller),
        (front, caller) -> front.jobs().rerun(altered, caller),
        reply -> receipt(original.queue(), reply),
        tokens,
        true);
  }

  static String key(int number) {
    return "key-" + number;
  }

  private static Receipt receipt(String queue, SubmitSweepReply reply) {
    IntStream indexes = IntStream.rangeClosed(1, reply.getTotal());
    return new Receipt(
        queue, reply.getId(), indexes.mapToObj(i -> Ids.ofSweepJob(reply.getId(), i)).toList());
  }

  private static List<Long> tokens(int number, IntStream indexes) {
    return indexes.mapToObj(index -> Script.token(number, index)).toList();
  }
}
