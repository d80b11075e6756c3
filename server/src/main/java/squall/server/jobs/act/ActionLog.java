package squall.server.jobs.act;

import static java.util.Comparator.comparingLong;
import static java.util.concurrent.CompletableFuture.completedFuture;

import java.util.ArrayDeque;
import java.util.HashSet;
import java.util.List;
import java.util.PriorityQueue;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import squall.api.Action;
import squall.api.Limits;
import squall.api.ListActionsReply;
import squall.api.ListActionsRequest;
import squall.api.Selector;
import squall.core.model.BatchIds;
import squall.core.proto.BatchHeader;
import squall.core.proto.PartsQuery;
import squall.core.proto.Query;
import squall.core.proto.QueryReply;
import squall.server.call.Calls;
import squall.server.call.Refusal;
import squall.server.jobs.find.Finder;
import squall.server.jobs.find.Target;
import squall.server.jobs.input.Cursor;

/** Reads the partitions' records of who did what, merged by time. */
public record ActionLog(Finder finder) {
  private static final int PAGE_BYTES = Limits.REPLY_BYTES / 4;

  /** A batch that so many have reached out of turn gets all the actions on its queue. */
  private static final int MOST_LATE = 100_000;

  /** What one partition gave and is not yet merged. {@code more} says that it has others. */
  private record Source(int partition, ArrayDeque<Action> actions, boolean more, long oldActions) {}

  /**
   * An action, and its place in its partition's record.
   *
   * @param old it was recorded before batches noted how long that was
   */
  private record Placed(Action action, long position, boolean old) {}

  /** Checks the request, on any thread, and returns what the loop is to do. */
  public Supplier<CompletableFuture<ListActionsReply>> list(ListActionsRequest request) {
    Selector selector = request.getSelector().toBuilder().clearWhere().clearWhereNot().build();
    Target target = Target.of(selector, finder.partitionCount());
    long[] positions = Cursor.ACTIONS.decode(request.getPageToken(), finder.partitionCount());
    return () ->
        Calls.all(IntStream.range(0, positions.length).mapToObj(p -> ask(p, positions[p])).toList())
            .thenCombine(concerns(target), (sources, wanted) -> merge(sources, positions, wanted));
  }

  private CompletableFuture<Source> ask(int partition, long position) {
    return finder
        .partitions()
        .query(partition, Query.newBuilder().setActions(position).build())
        .thenApply(
            reply ->
                new Source(
                    partition,
                    new ArrayDeque<>(reply.getActionsList()),
                    !reply.getCaughtUp(),
                    reply.getOldActions()));
  }

  /** A page ends where a partition that has more runs dry, as what it has may be the earliest. */
  private static ListActionsReply merge(
      List<Source> sources, long[] positions, Predicate<Placed> wanted) {
    PriorityQueue<Source> earliest =
        new PriorityQueue<>(comparingLong(source -> source.actions.getFirst().getAtMs()));
    sources.stream().filter(source -> !source.actions.isEmpty()).forEach(earliest::add);
    ListActionsReply.Builder page = ListActionsReply.newBuilder();
    long bytes = 0;
    while (!earliest.isEmpty()) {
      Source source = earliest.remove();
      Action action = source.actions.removeFirst();
      long position = positions[source.partition]++;
      if (wanted.test(new Placed(action, position, position < source.oldActions))) {
        page.addActions(action);
        bytes += action.getSerializedSize();
      }
      if (bytes >= PAGE_BYTES || (source.actions.isEmpty() && source.more)) {
        return page.setNextPageToken(Cursor.ACTIONS.encode(positions)).build();
      }
      if (!source.actions.isEmpty()) {
        earliest.add(source);
      }
    }
    return page.build();
  }

  /** The record outlives the jobs, so a sweep that was deleted still has its actions listed. */
  private CompletableFuture<Predicate<Placed>> concerns(Target target) {
    String queue = target.scope().getQueue();
    if (target.batch() == 0) {
      return completedFuture(
          placed ->
              queue.isEmpty()
                  || queue.equals(placed.action.getQueue())
                  || queue.equals(placed.action.getSelector().getQueue()));
    }
    Predicate<Placed> byId = placed -> names(placed.action.getSelector().getId(), target);
    return finder
        .header(target)
        .thenCombine(
            cameLate(target.batch()),
            (header, late) -> byId.or(placed -> isOnQueueOf(placed, header, late)))
        .exceptionallyCompose(
            failure ->
                Refusal.Kind.NOT_FOUND.explains(failure)
                    ? completedFuture(byId)
                    : CompletableFuture.failedFuture(failure));
  }

  /** A spread sweep may have overtaken an action on the way to any of its partitions. */
  private CompletableFuture<Predicate<Long>> cameLate(long batch) {
    PartsQuery.Builder parts = PartsQuery.newBuilder().addBatches(batch).setLateActions(MOST_LATE);
    Query query = Query.newBuilder().setParts(parts).build();
    List<Integer> holders = Target.holders(batch, finder.partitionCount());
    return Calls.all(holders.stream().map(p -> finder.partitions().query(p, query)).toList())
        .thenApply(
            replies -> {
              Set<Long> late = new HashSet<>();
              for (QueryReply reply : replies) {
                if (reply.getParts(0).getLateActionsCount() >= MOST_LATE) {
                  return _ -> true;
                }
                late.addAll(reply.getParts(0).getLateActionsList());
              }
              return late::contains;
            });
  }

  /** Whether an ID is the target's own, its sweep's, or that of one of its jobs. */
  private static boolean names(String id, Target target) {
    return id.equals(target.id())
        || id.equals(BatchIds.sweepText(target.batch()))
        || id.startsWith(target.id() + ":");
  }

  /** Only for what earlier releases recorded do the servers' clocks say which came first. */
  private static boolean isOnQueueOf(Placed placed, BatchHeader batch, Predicate<Long> late) {
    boolean isLater =
        placed.old
            ? !batch.hasActionsBefore() && placed.action.getAtMs() >= batch.getSubmittedMs()
            : placed.position >= batch.getActionsBefore() || late.test(placed.position);
    return isLater && placed.action.getSelector().getQueue().equals(batch.getSpec().getQueue());
  }
}
