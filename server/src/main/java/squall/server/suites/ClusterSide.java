package squall.server.suites;

import com.google.common.collect.AbstractIterator;
import com.google.common.collect.FluentIterable;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import squall.api.Case;
import squall.api.Counts;
import squall.api.GetSweepRequest;
import squall.api.Job;
import squall.api.ListJobsReply;
import squall.api.ListJobsRequest;
import squall.api.Selector;
import squall.api.Sweep;
import squall.core.compare.Mark;
import squall.core.compare.Match;
import squall.core.compare.Side;
import squall.core.model.Codecs;
import squall.core.proto.Query;
import squall.core.proto.QueryReply;
import squall.core.proto.ScanQuery;
import squall.core.proto.TestMarks;
import squall.server.FrontParts;
import squall.server.call.Refusal;
import squall.server.jobs.find.Finder;
import squall.server.jobs.find.Target;
import squall.server.jobs.read.Listing;
import squall.server.jobs.read.SweepReads;
import squall.server.objects.StoredCases;

/** This cluster, as a comparison reads it. Its threads wait for the front's loop. */
final class ClusterSide implements Side {
  private static final int PAGE_JOBS = 8_192;
  private static final int PARTITIONS_AT_ONCE = 4;

  private final FrontParts parts;
  private final Finder finder;
  private final SweepReads sweeps;
  private final BooleanSupplier callerLeft;

  ClusterSide(FrontParts parts, Finder finder, SweepReads sweeps, BooleanSupplier callerLeft) {
    this.parts = parts;
    this.finder = finder;
    this.sweeps = sweeps;
    this.callerLeft = callerLeft;
  }

  @Override
  public Sweep sweep(String id) {
    return onLoop(sweeps.get(GetSweepRequest.newBuilder().setId(id).build())).join();
  }

  @Override
  public long unfinished(Selector selector) {
    Counts counts = onLoop(() -> finder.count(target(selector))).join();
    return counts.getQueued() + counts.getRunning();
  }

  @Override
  public Iterable<Job> list(Selector selector) {
    var request =
        ListJobsRequest.newBuilder().setSelector(selector).setPageSize(PAGE_JOBS).setEncoded(true);
    Function<String, CompletableFuture<ListJobsReply>> ask =
        token -> onLoop(new Listing(finder).list(request.setPageToken(token).build()));
    Iterable<ListJobsReply> pages =
        () ->
            new AbstractIterator<>() {
              private @Nullable CompletableFuture<ListJobsReply> next = ask.apply("");

              @Override
              protected @Nullable ListJobsReply computeNext() {
                if (next == null) {
                  return endOfData();
                }
                ListJobsReply page = next.join();
                next =
                    page.getNextPageToken().isEmpty() ? null : ask.apply(page.getNextPageToken());
                return page;
              }
            };
    return FluentIterable.from(pages)
        .transformAndConcat(ListJobsReply::getEncodedJobsList)
        .transform(job -> Codecs.parse(Job.parser(), job));
  }

  @Override
  public CompletableFuture<List<Case>> storedCases(Job job) {
    return onLoop(() -> new StoredCases(parts).of(job));
  }

  /** A few partitions at a time for each sweep, so that their loops keep time for leases. */
  @Override
  public boolean scan(Selector selector, Match match, Marks marks) {
    Target target =
        onLoop(() -> finder.read(target(selector), CompletableFuture::completedFuture)).join();
    ScanQuery first =
        ScanQuery.newBuilder().setScope(target.scope()).addAllMatch(match.columns()).build();
    Iterator<Integer> waiting = target.partitions().iterator();
    Deque<Asked> asked = new ArrayDeque<>();
    while (waiting.hasNext() || !asked.isEmpty()) {
      while (waiting.hasNext() && asked.size() < PARTITIONS_AT_ONCE) {
        asked.add(ask(target, waiting.next(), first));
      }
      Asked oldest = asked.remove();
      QueryReply reply = oldest.reply.join();
      if (reply.hasNext()) {
        asked.add(
            ask(target, oldest.partition, first.toBuilder().setFrom(reply.getNext()).build()));
      }
      TestMarks page = reply.getMarks();
      for (int i = 0; i < page.getKeysCount(); i++) {
        marks.add(
            new Match.Key(page.getKeys(i), page.getKeyEnds(i)),
            Mark.ofCode(page.getMarks(i)),
            page.getIndexes(i),
            page.getPlaces(i));
      }
    }
    return true;
  }

  private record Asked(int partition, CompletableFuture<QueryReply> reply) {}

  private Asked ask(Target target, int partition, ScanQuery query) {
    return new Asked(
        partition,
        onLoop(() -> finder.ask(target, partition, Query.newBuilder().setMarks(query).build())));
  }

  private Target target(Selector selector) {
    return Target.foldable(selector, finder.partitionCount());
  }

  private <T> CompletableFuture<T> onLoop(Supplier<CompletableFuture<T>> read) {
    if (callerLeft.getAsBoolean()) {
      throw Refusal.Kind.UNAVAILABLE.because("The caller has left.");
    }
    return CompletableFuture.completedFuture(read).thenComposeAsync(Supplier::get, parts.loop());
  }
}
