package squall.server.store;

import static java.util.Objects.requireNonNull;

import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import squall.core.model.Shapes;
import squall.core.proto.Shape;
import squall.platform.Loop;
import squall.server.call.Calls;
import squall.server.proto.Location;
import squall.server.proto.Place;

/**
 * Whether this server can write to the store. It tries only while jobs or callers want the store,
 * so the first of those waits for a try. The front's loop owns it.
 */
public final class StoreHealth {
  private static final Logger LOG = LoggerFactory.getLogger(StoreHealth.class);
  private static final int PROBE_EVERY_MS = 1_000;
  private static final int AGAIN_MS = 100;
  private static final int ASK_PEERS_EVERY_MS = 5_000;
  private static final int PATIENCE_MS = 8_000;
  private static final int SLOW_MS = 2_000;
  private static final String SLOW = "The store is slow to answer.";
  private static final int READERS_PATIENCE_MS = 1_000;

  /** The others only read, which services charge a tenth for. */
  private static final int PROBES_FOR_EACH_WRITE = 10;

  /** Jobs are not held back for one bad answer, which any busy service gives now and then. */
  private static final int FAILURES_TO_BE_DOWN = 2;

  private final Loop loop;
  private final ObjectStore store;
  private final Map<Location, Boolean> takesUnsignedMd5 = new HashMap<>();
  private BooleanSupplier jobsWait = () -> false;
  private Runnable onWorking = () -> {};

  /** Done once the present row of probes has shown whether it works. Null while none is made. */
  private @Nullable CompletableFuture<Boolean> verdict;

  /** Of the probe that is under way. */
  private long sentMs = Long.MAX_VALUE;

  private boolean wanted;
  private int successes;
  private int failures;
  private String problem = "";
  private boolean worksElsewhere;
  private long askPeersAtMs = Long.MIN_VALUE;

  StoreHealth(Loop loop, ObjectStore store) {
    this.loop = loop;
    this.store = store;
  }

  /** {@code onWorking} runs when jobs that were held back may go. */
  public void serve(BooleanSupplier jobsWait, Runnable onWorking) {
    this.jobsWait = jobsWait;
    this.onWorking = onWorking;
  }

  /** Empty unless it is known not to work. */
  public String knownProblem() {
    var _ = want();
    return failures >= FAILURES_TO_BE_DOWN ? problem : "";
  }

  /** The same, after a try if there has been none lately. */
  public CompletableFuture<String> problem() {
    CompletableFuture<Boolean> tried = want();
    return (tried.isDone()
            ? tried
            : tried.applyToEither(Calls.after(loop, READERS_PATIENCE_MS), it -> it))
        .thenApply(_ -> knownProblem().isEmpty() && isInDoubt() ? SLOW : knownProblem());
  }

  /** Whether this server cannot use the store, though another can. */
  public boolean isDownOnlyHere() {
    return failures >= FAILURES_TO_BE_DOWN && worksElsewhere;
  }

  /** It is tried once for each location, which also shows that the store takes its addresses. */
  public CompletableFuture<Boolean> takesUnsignedMd5(Place place) {
    Boolean known = takesUnsignedMd5.get(place.getLocation());
    return known != null
        ? CompletableFuture.completedFuture(known)
        : store
            .link(place)
            .sendFirst(PATIENCE_MS, bucket -> Presence.takesUnsignedMd5(bucket, place))
            .thenApply(takes -> takesUnsignedMd5.merge(place.getLocation(), takes, (_, it) -> it));
  }

  /** Whether the store is known to refuse the uploads of a worker that signs no checksums. */
  public boolean needsSignedMd5() {
    return store
        .last()
        .map(it -> !takesUnsignedMd5.getOrDefault(it.getLocation(), true))
        .orElse(false);
  }

  private boolean isInDoubt() {
    return !want().isDone() || sentMs < loop.nowMs() - SLOW_MS;
  }

  /** Whether such a job might only take up a slot. */
  public boolean holdsBack(Shape shape) {
    return needs(shape) && (isInDoubt() || failures >= FAILURES_TO_BE_DOWN);
  }

  /** To record a verdict needs no store. */
  public static boolean needs(Shape shape) {
    return Shapes.needsStore(shape) && !shape.getPlacement().getRecords();
  }

  private CompletableFuture<Boolean> want() {
    wanted = true;
    if (verdict == null) {
      verdict = new CompletableFuture<>();
      successes = 0;
      loop.execute(this::probe);
    }
    return verdict;
  }

  private void probe() {
    if (!wanted && failures == 0 && !jobsWait.getAsBoolean()) {
      verdict = null;
      return;
    }
    wanted = false;
    sentMs = loop.nowMs();
    boolean writes = successes % PROBES_FOR_EACH_WRITE == 0;
    Calls.whenDone(
        store
            .current()
            .thenCompose(
                place ->
                    probe(store.link(place), place, writes)
                        .thenCompose(_ -> takesUnsignedMd5(place))),
        _ -> succeeded(),
        this::failed);
  }

  private void succeeded() {
    if (failures >= FAILURES_TO_BE_DOWN) {
      LOG.info("The store works again");
    }
    failures = 0;
    worksElsewhere = false;
    successes++;
    sentMs = Long.MAX_VALUE;
    requireNonNull(verdict).complete(true);
    onWorking.run();
    loop.schedule(PROBE_EVERY_MS, this::probe);
  }

  private void failed(Throwable failure) {
    problem = String.valueOf(failure.getMessage());
    successes = 0;
    if (++failures == FAILURES_TO_BE_DOWN) {
      LOG.warn("{} Jobs that need it wait.", problem);
      requireNonNull(verdict).complete(false);
    }
    if (failures >= FAILURES_TO_BE_DOWN && loop.nowMs() >= askPeersAtMs) {
      askPeersAtMs = loop.nowMs() + ASK_PEERS_EVERY_MS;
      store.last().ifPresent(this::askPeers);
    }
    loop.schedule(failures < FAILURES_TO_BE_DOWN ? AGAIN_MS : PROBE_EVERY_MS, this::probe);
  }

  /** It tries again after them, since the store may just have come back for all. */
  private void askPeers(Place place) {
    Calls.whenDone(
        store
            .peers()
            .tryAtAll(place, PATIENCE_MS)
            .thenCompose(
                problems ->
                    problems.containsValue("")
                        ? probe(store.link(place), place, store.isOwn(place))
                            .handle((_, failure) -> failure != null)
                        : CompletableFuture.completedFuture(false)),
        alone -> worksElsewhere = alone,
        _ -> {});
  }

  public static CompletableFuture<Boolean> probe(BucketLink link, Place place, boolean writes) {
    return link.sendFirst(
        PATIENCE_MS,
        bucket -> {
          Presence.require(bucket, place);
          if (writes) {
            Presence.mark(bucket, place.getFolder());
          }
          return true;
        });
  }
}
