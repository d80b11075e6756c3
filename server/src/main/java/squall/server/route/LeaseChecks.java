package squall.server.route;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import squall.core.model.JobId;
import squall.core.proto.LeaseKey;
import squall.core.proto.LeaseKeys;
import squall.core.proto.ObjectsQuery;
import squall.core.proto.ObjectsReply;
import squall.core.proto.Query;
import squall.core.proto.Ruling;
import squall.server.call.Calls;

/**
 * Finds out whether leases are current. Those that are asked of one partition before the same beat
 * share a query. The front's loop owns it.
 */
public final class LeaseChecks {
  private final Partitions partitions;

  /** By partition: those in the query that has yet to leave. */
  private final Map<Integer, List<Check>> gathering = new HashMap<>();

  private record Check(LeaseKey lease, CompletableFuture<Ruling> ruling) {}

  public LeaseChecks(Partitions partitions) {
    this.partitions = partitions;
  }

  public static LeaseKey key(JobId job, int epoch) {
    return LeaseKey.newBuilder()
        .setBatch(job.batch())
        .setIndex(job.index())
        .setEpoch(epoch)
        .build();
  }

  public CompletableFuture<Boolean> isCurrent(JobId job, int epoch) {
    return check(job, key(job, epoch)).thenApply(ruling -> ruling != Ruling.RULING_STALE);
  }

  /**
   * Whether one who shows this secret may act as a lease's holder: accepted, stale or not holder.
   */
  public CompletableFuture<Ruling> judgeHolder(JobId job, int epoch, int secret) {
    return check(job, key(job, epoch).toBuilder().setSecret(secret).build());
  }

  private CompletableFuture<Ruling> check(JobId job, LeaseKey lease) {
    Check check = new Check(lease, new CompletableFuture<>());
    int partition = job.partition(partitions.count());
    List<Check> checks = gathering.computeIfAbsent(partition, _ -> new ArrayList<>());
    checks.add(check);
    if (checks.size() == 1) {
      Calls.whenDone(
          partitions.query(partition, () -> close(partition, checks)),
          reply -> {
            ObjectsReply found = reply.getObjects();
            found
                .getNotHolderList()
                .forEach(i -> checks.get(i).ruling.complete(Ruling.RULING_NOT_HOLDER));
            for (int i = 0; i < checks.size(); i++) {
              checks
                  .get(i)
                  .ruling
                  .complete(found.getYes(i) ? Ruling.RULING_ACCEPTED : Ruling.RULING_STALE);
            }
          },
          failure -> {
            gathering.remove(partition, checks);
            checks.forEach(each -> each.ruling.completeExceptionally(failure));
          });
    }
    return check.ruling;
  }

  private Query close(int partition, List<Check> checks) {
    gathering.remove(partition);
    LeaseKeys.Builder leases = LeaseKeys.newBuilder();
    checks.forEach(check -> leases.addKeys(check.lease));
    return Query.newBuilder().setObjects(ObjectsQuery.newBuilder().setLeases(leases)).build();
  }
}
