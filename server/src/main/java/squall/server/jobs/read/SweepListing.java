package squall.server.jobs.read;

import static java.util.concurrent.CompletableFuture.completedFuture;

import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import squall.api.ListSweepsReply;
import squall.api.ListSweepsRequest;
import squall.api.Sweep;
import squall.platform.Loop;
import squall.server.call.Calls;
import squall.server.jobs.find.Finder;
import squall.server.jobs.find.ReadLimit;
import squall.server.jobs.find.ReplyPage;
import squall.server.jobs.find.SharedReads;
import squall.server.jobs.find.Standing;
import squall.server.jobs.find.Standings;
import squall.server.jobs.find.SweepIndex;
import squall.server.jobs.input.Checks;
import squall.server.jobs.input.Cursor;

/** Lists and searches sweeps, in pages. Callers who ask for the same page share its read. */
public final class SweepListing {
  private static final int DEFAULT_PAGE = 50;

  /** A sweep's description may take a quarter of a megabyte. */
  private static final int MAX_PAGE = 100;

  private static final int MAX_ROUNDS = 20;
  private static final int PAGES_AT_ONCE = 8;
  private static final int MAX_ENDED = 100_000;

  /** A cluster that carries on from an old copy may run a sweep again. */
  private static final int KEEP_ENDED_MS = 600_000;

  private final Loop loop;
  private final Finder finder;
  private final SweepReads sweeps;
  private final ReadLimit listings;
  private final SharedReads<ListSweepsRequest, ListSweepsReply> pages =
      new SharedReads<>(this::page);

  /** Large sweeps stay listed as unfinished, and each takes a read of every partition. */
  private final LongSet ended = new LongOpenHashSet();

  public SweepListing(Loop loop, Finder finder, SweepReads sweeps) {
    this.loop = loop;
    this.finder = finder;
    this.sweeps = sweeps;
    listings = new ReadLimit(loop, PAGES_AT_ONCE);
  }

  /** Checks the request, on any thread, and returns what the loop is to do. */
  public Supplier<CompletableFuture<ListSweepsReply>> list(ListSweepsRequest request) {
    var _ = Cursor.SWEEPS.decode(request.getPageToken(), finder.partitionCount());
    Checks.name("`search`", request.getSearch());
    ListSweepsRequest whole =
        request.toBuilder()
            .setPageSize(Checks.pageSize(request.getPageSize(), DEFAULT_PAGE, MAX_PAGE))
            .setUnfinishedOnly(request.getUnfinishedOnly() || request.getLateOnly())
            .setDetail(request.getDetail() || request.getLateOnly())
            .build();
    return () -> pages.get(whole);
  }

  private CompletableFuture<ListSweepsReply> page(ListSweepsRequest request) {
    SweepIndex index = new SweepIndex(finder, request, loop.wallMs());
    return listings.run(() -> fill(request, index, ListSweepsReply.newBuilder(), 0));
  }

  /** Once a round has left the page short, few sweeps pass, so later ones look at more. */
  private CompletableFuture<ListSweepsReply> fill(
      ListSweepsRequest request, SweepIndex index, ListSweepsReply.Builder page, int round) {
    int room = request.getPageSize() - page.getSweepsCount();
    long bytes = page.getSweepsList().stream().mapToLong(Sweep::getSerializedSize).sum();
    if (room == 0 || bytes >= ReplyPage.BYTES / 4 * 3 || round == MAX_ROUNDS || index.atEnd()) {
      return completedFuture(page.setNextPageToken(index.token()).build());
    }
    Standings standings = request.getDetail() ? Standings.WITH_DETAIL : Standings.WITH_HEADER;
    return index
        .next(round == 0 ? room : MAX_PAGE)
        .thenApply(ids -> request.getUnfinishedOnly() ? mayBeUnfinished(ids) : ids)
        .thenCompose(ids -> standings.read(finder, ids))
        .thenCompose(found -> describeFirst(room, request, found, index))
        .thenCompose(some -> fill(request, index, page.addAllSweeps(some), round + 1));
  }

  private List<Long> mayBeUnfinished(List<Long> ids) {
    return ids.stream().filter(id -> !ended.contains(id.longValue())).toList();
  }

  /** Describes so many of those that are wanted, and gives the rest back. */
  private CompletableFuture<List<Sweep>> describeFirst(
      int count, ListSweepsRequest request, List<Standing> found, SweepIndex index) {
    List<Standing> wanted = found.stream().filter(sweep -> isWanted(request, sweep)).toList();
    // Only its description shows whether a sweep is late.
    int read = request.getLateOnly() ? wanted.size() : Math.min(count, wanted.size());
    return Calls.all(wanted.stream().limit(read).map(sweep -> describe(request, sweep)).toList())
        .thenApply(
            described -> {
              List<Sweep> taken = new ArrayList<>();
              int seen = 0;
              for (; seen < read && taken.size() < count; seen++) {
                if (!request.getLateOnly() || Outlooks.isAtRisk(described.get(seen))) {
                  taken.add(described.get(seen));
                }
              }
              index.giveBack(wanted.stream().skip(seen).map(Standing::batch).toList());
              return taken;
            });
  }

  private CompletableFuture<Sweep> describe(ListSweepsRequest request, Standing sweep) {
    return request.getDetail()
        ? sweeps.describe(sweep, sweeps.outlook(sweep, 0), 0)
        : completedFuture(SweepReads.summary(sweep).build());
  }

  private boolean isWanted(ListSweepsRequest request, Standing sweep) {
    if (!sweep.exists()) {
      return false;
    }
    if (request.getUnfinishedOnly() && sweep.unfinished() == 0) {
      noteEnded(sweep.batch());
      return false;
    }
    return true;
  }

  private void noteEnded(long sweep) {
    if (ended.isEmpty()) {
      loop.schedule(KEEP_ENDED_MS, ended::clear);
    }
    if (ended.size() < MAX_ENDED) {
      ended.add(sweep);
    }
  }
}
