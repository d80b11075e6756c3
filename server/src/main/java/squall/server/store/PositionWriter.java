package squall.server.store;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.CompletableFuture.completedFuture;

import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import squall.platform.Loop;
import squall.server.call.Calls;
import squall.server.proto.Place;

/**
 * Servers that have gone back in time would take all later objects for garbage. So whatever makes
 * an object needed is acknowledged only once the store holds a position that covers it. Calls that
 * come together share a write. The front's loop owns it.
 */
public final class PositionWriter {
  /** A name is one process's, and for no longer than this, so that old ones can be deleted. */
  public static final int NAME_LIFE_MS = 300_000;

  /** A write is followed by a rest for each call that shared it, so a busy server writes seldom. */
  private static final int REST_MS = 3;

  private static final int LONGEST_REST_MS = 100;
  private static final int ANNOUNCE_MS = 60_000;
  private static final int PATIENCE_MS = 30_000;
  private static final String SUFFIX = ".signed";

  private final Loop loop;
  private final ObjectStore store;
  private CompletableFuture<Boolean> rested = completedFuture(true);
  private @Nullable CompletableFuture<Boolean> next;
  private CompletableFuture<Boolean> announced = completedFuture(true);
  private long announceAtMs = Long.MIN_VALUE;
  private long waiting;
  private long restMs;
  private String name = "";
  private long nameEndsMs = Long.MIN_VALUE;

  PositionWriter(Loop loop, ObjectStore store) {
    this.loop = loop;
    this.store = store;
  }

  public static String folder(Place place) {
    return place.getFolder() + "/positions/";
  }

  /** A shared folder also lists drafts. */
  public static boolean wrote(String name) {
    return name.endsWith(SUFFIX);
  }

  /** Stores one that covers every answer that this server has had. */
  CompletableFuture<Boolean> write() {
    waiting++;
    if (next == null) {
      next = rested.thenComposeAsync(_ -> writeNow(), loop);
      rested = next.handle((_, failure) -> failure == null).thenCompose(this::rest);
    }
    return next;
  }

  /**
   * Tries to have a recent one stored, so that {@link OtherHistories} keep what is uploaded next.
   */
  CompletableFuture<Boolean> announce() {
    if (loop.nowMs() >= announceAtMs) {
      announceAtMs = loop.nowMs() + ANNOUNCE_MS;
      announced = write().exceptionally(_ -> false);
    }
    return announced;
  }

  private CompletableFuture<Boolean> rest(boolean written) {
    if (!written) {
      // It may still arrive, and must not replace a later one.
      nameEndsMs = Long.MIN_VALUE;
    }
    return Calls.after(loop, restMs);
  }

  private CompletableFuture<Boolean> writeNow() {
    next = null;
    restMs = Math.min(LONGEST_REST_MS, waiting * REST_MS);
    waiting = 0;
    return store
        .positions()
        .issue(1)
        .map(position -> store.current().thenCompose(place -> writeTo(place, position)))
        .orElse(completedFuture(true));
  }

  private CompletableFuture<Boolean> writeTo(Place place, String position) {
    if (loop.nowMs() >= nameEndsMs) {
      name = Long.toHexString(loop.random().nextLong()) + SUFFIX;
      nameEndsMs = loop.nowMs() + NAME_LIFE_MS;
    }
    String path = folder(place) + name;
    return store
        .link(place)
        .sendFirst(
            PATIENCE_MS,
            bucket -> {
              Presence.require(bucket, place);
              bucket.write(path, position.getBytes(UTF_8));
              return true;
            });
  }
}
