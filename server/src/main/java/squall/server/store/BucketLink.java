package squall.server.store;

import static squall.server.call.Refusal.Kind.UNAVAILABLE;

import java.io.Closeable;
import java.io.IOException;
import java.nio.file.FileSystemException;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.SequencedSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import squall.platform.Bucket;
import squall.platform.Loop;
import squall.server.call.Refusal;
import squall.server.jobs.input.Checks;
import squall.server.proto.Location;

/**
 * One bucket, as the front's loop reaches it. Futures complete on that loop, and fail as
 * unavailable. Only {@link Presence#orMissing} can tell that an object is missing.
 */
public final class BucketLink {
  private static final int PATIENCE_MS = 30_000;

  private static final int SIGNED_ON_THE_LOOP = 4;
  private static final int KEYS_FRESH_MS = 1_000;

  /** Each takes a thread and a file. */
  public static final int REQUESTS_AT_ONCE = 128;

  /** What is done with a bucket. It may block. */
  public interface Request<T> {
    T run(Bucket bucket) throws IOException;
  }

  private final Loop loop;
  private final StoreAccess access;
  private final Location location;
  private volatile @Nullable Bucket opened;
  private int requests;
  private long keysFreshUntilMs = Long.MIN_VALUE;

  /** The calls in progress bound it, and none stays past its patience. */
  private final SequencedSet<Runnable> waiting = new LinkedHashSet<>();

  BucketLink(Loop loop, StoreAccess access, Location location) {
    this.loop = loop;
    this.access = access;
    this.location = location;
  }

  public <T> CompletableFuture<T> send(Request<T> request) {
    return send(PATIENCE_MS, request);
  }

  public <T> CompletableFuture<T> send(int patienceMs, Request<T> request) {
    return send(patienceMs, request, waiting::addLast);
  }

  /** Goes ahead of those that wait, so that a busy store is not taken for a dead one. */
  <T> CompletableFuture<T> sendFirst(int patienceMs, Request<T> request) {
    return send(patienceMs, request, waiting::addFirst);
  }

  private <T> CompletableFuture<T> send(
      int patienceMs, Request<T> request, Consumer<Runnable> line) {
    CompletableFuture<T> reply = new CompletableFuture<>();
    Loop.Timer timeout =
        loop.schedule(
            patienceMs,
            () -> reply.completeExceptionally(down("no answer in " + patienceMs / 1000 + " s")));
    Runnable start = () -> access.io().execute(() -> answer(run(request, reply), timeout));
    var _ = reply.whenComplete((_, _) -> waiting.remove(start));
    line.accept(start);
    startSome();
    return reply;
  }

  private void startSome() {
    while (requests < REQUESTS_AT_ONCE && !waiting.isEmpty()) {
      requests++;
      waiting.removeFirst().run();
    }
  }

  private void answer(Runnable answer, Loop.Timer timeout) {
    loop.execute(
        () -> {
          requests--;
          timeout.cancel();
          startSome();
          answer.run();
        });
  }

  public CompletableFuture<Boolean> delete(List<Bucket.Item> items) {
    return items.isEmpty()
        ? CompletableFuture.completedFuture(true)
        : send(
            bucket -> {
              bucket.delete(items);
              return true;
            });
  }

  /** For work that only makes so many addresses. */
  public <T> CompletableFuture<T> sign(int addresses, Request<T> work) {
    return addresses <= SIGNED_ON_THE_LOOP && loop.nowMs() < keysFreshUntilMs
        ? atOnce(work)
        : sendToSign(work);
  }

  /** For work that makes addresses, and may block. Keys expire, also while nobody uses them. */
  public <T> CompletableFuture<T> sendToSign(Request<T> work) {
    long sentMs = loop.nowMs();
    return send(bucket -> {
          bucket.prepareToSign();
          return work.run(bucket);
        })
        .thenApply(
            value -> {
              keysFreshUntilMs = sentMs + KEYS_FRESH_MS;
              return value;
            });
  }

  /** For work of a few microseconds that never blocks, which is not worth another thread. */
  public <T> CompletableFuture<T> atOnce(Request<T> work) {
    if (opened == null) {
      return send(work);
    }
    CompletableFuture<T> reply = new CompletableFuture<>();
    run(work, reply).run();
    return reply;
  }

  private <T> Runnable run(Request<T> request, CompletableFuture<T> reply) {
    try {
      T value = request.run(bucket());
      return () -> reply.complete(value);
    } catch (IOException e) {
      String kind = e instanceof FileSystemException ? e.getClass().getSimpleName() + ": " : "";
      return () -> reply.completeExceptionally(down(kind + e.getMessage()));
    } catch (RuntimeException e) {
      return () -> reply.completeExceptionally(e instanceof Refusal ? e : down(e.toString()));
    }
  }

  private Bucket bucket() throws IOException {
    Bucket bucket = opened;
    return bucket == null ? open() : bucket;
  }

  private synchronized Bucket open() throws IOException {
    Bucket bucket = opened;
    if (bucket == null) {
      bucket = access.opener().open(location);
      opened = bucket;
    }
    return bucket;
  }

  Refusal down(String why) {
    return UNAVAILABLE.because(
        "The store %s cannot be used: %s.".formatted(location.getUrl(), Checks.abridge(why)));
  }

  public void close() {
    Bucket bucket = opened;
    if (bucket != null) {
      close(bucket);
    }
  }

  public void close(Closeable resource) {
    access
        .io()
        .execute(
            () -> {
              try {
                resource.close();
              } catch (IOException _) {
                // It holds nothing that was written.
              }
            });
  }
}
