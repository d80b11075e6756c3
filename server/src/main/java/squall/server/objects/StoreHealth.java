package squall.server.objects;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import squall.core.model.Shapes;
import squall.core.proto.Shape;
import squall.platform.Bucket;
import squall.platform.Loop;
import squall.server.call.Calls;
import squall.server.proto.Place;

/**
 * Whether this server can write to the store. It tries only while jobs or callers want the store.
 * The front's loop owns it.
 */
public final class StoreHealth {
  private static final Logger LOG = LoggerFactory.getLogger(StoreHealth.class);
  private static final int PROBE_EVERY_MS = 2_000;
  private static final int PATIENCE_MS = 8_000;
  private static final byte[] MARKER = "Squall keeps jobs' files here.\n".getBytes(UTF_8);

  /** Jobs are not held back for one bad answer, which any busy service gives now and then. */
  private static final int FAILURES_TO_BE_DOWN = 2;

  private final Loop loop;
  private final ObjectStore store;
  private boolean probing;
  private boolean wanted;
  private int failures;
  private String problem = "";

  StoreHealth(Loop loop, ObjectStore store) {
    this.loop = loop;
    this.store = store;
  }

  /** Empty while it works, as far as is known. */
  public String problem() {
    wanted = true;
    if (!probing) {
      probing = true;
      loop.execute(this::probe);
    }
    return failures >= FAILURES_TO_BE_DOWN ? problem : "";
  }

  /** Whether such a job would only take up a slot. To record a verdict needs no store. */
  public boolean holdsBack(Shape shape) {
    return Shapes.needsStore(shape) && !shape.getPlacement().getRecords() && !problem().isEmpty();
  }

  private void probe() {
    Optional<Place> place = store.last();
    if (place.isEmpty() || (!wanted && failures == 0)) {
      probing = false;
      return;
    }
    wanted = false;
    Calls.whenDone(
        store.current().thenCompose(own -> probe(store.link(own), own)),
        _ -> {
          if (failures >= FAILURES_TO_BE_DOWN) {
            LOG.info("The store works again");
          }
          failures = 0;
          loop.schedule(PROBE_EVERY_MS, this::probe);
        },
        failure -> {
          problem = String.valueOf(failure.getMessage());
          if (++failures == FAILURES_TO_BE_DOWN) {
            LOG.warn("{} Jobs that need it wait.", problem);
          }
          loop.schedule(failures == 1 ? PROBE_EVERY_MS / 10 : PROBE_EVERY_MS, this::probe);
        });
  }

  /** A folder that is not mounted may look like an empty one, so the marker must be there first. */
  static CompletableFuture<Boolean> probe(BucketLink link, Place place) {
    return link.send(
        PATIENCE_MS,
        bucket -> {
          if (!hasMarker(bucket, place.getAnchor())) {
            throw new IOException(
                "it lacks %s. If it is a folder, mount it. If it has moved or was emptied, run `squall store set`"
                    .formatted(marker(place.getAnchor())));
          }
          mark(bucket, place.getFolder());
          return true;
        });
  }

  static boolean hasMarker(Bucket bucket, String folder) throws IOException {
    try {
      var _ = bucket.stat(marker(folder));
      return true;
    } catch (NoSuchFileException _) {
      return false;
    }
  }

  static void mark(Bucket bucket, String folder) throws IOException {
    bucket.write(marker(folder), MARKER);
  }

  private static String marker(String folder) {
    return folder + "/README";
  }
}
