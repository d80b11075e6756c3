package squall.server.store;

import static java.nio.charset.StandardCharsets.UTF_8;
import static squall.server.call.Refusal.Kind.NOT_FOUND;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.util.concurrent.CompletableFuture;
import squall.platform.Bucket;
import squall.server.proto.Place;

/**
 * Tells a store that is away from one that lacks an object. A folder that is not mounted looks
 * empty, and a proxy may answer 404 for everything, so each place has a marker.
 */
public final class Presence {
  private static final byte[] MARKER = "Squall keeps jobs' files here.\n".getBytes(UTF_8);

  private Presence() {}

  /** Makes a request the only kind that fails as not found: the store was there, and said so. */
  public static <T> BucketLink.Request<T> orMissing(Place place, BucketLink.Request<T> request) {
    return bucket -> {
      try {
        return request.run(bucket);
      } catch (NoSuchFileException _) {
        require(bucket, place);
      }
      // It may have been away until just now.
      try {
        return request.run(bucket);
      } catch (NoSuchFileException _) {
        require(bucket, place);
        throw NOT_FOUND.because(
            "The store " + place.getLocation().getUrl() + " has no such object.");
      }
    };
  }

  public static void require(Bucket bucket, Place place) throws IOException {
    if (!isMarked(bucket, place.getAnchor())) {
      throw new IOException(
          lackOf(place.getAnchor())
              + ". If it is a folder, mount it. If it has moved or was emptied, run"
              + " `squall store set`, with --only if it is gone for good");
    }
  }

  public static boolean isMarked(Bucket bucket, String folder) throws IOException {
    try {
      var _ = bucket.stat(marker(folder));
      return true;
    } catch (NoSuchFileException _) {
      return false;
    }
  }

  public static void mark(Bucket bucket, String folder) throws IOException {
    bucket.write(marker(folder), MARKER);
  }

  /** Tries it by writing the marker again. */
  static boolean takesUnsignedMd5(Bucket bucket, Place place) throws IOException {
    if (!bucket.signsMd5()) {
      return true;
    }
    require(bucket, place);
    return bucket.takesUnsignedMd5(marker(place.getFolder()), MARKER);
  }

  /** An address of the marker, by which a machine can tell whether S3 admits it. */
  public static CompletableFuture<String> probeAddress(BucketLink link, Place place) {
    return link.sign(1, bucket -> bucket.probeAddress(marker(place.getAnchor())));
  }

  /**
   * The same for writes, which it may be denied alone. It takes {@link #markerBytes}, but is no
   * marker, since the machine writes it into whatever answers there.
   */
  public static CompletableFuture<String> writeProbeAddress(BucketLink link, Place place) {
    return link.sign(1, bucket -> bucket.writeProbeAddress(place.getFolder() + "/probe", MARKER));
  }

  public static ByteString markerBytes() {
    return ByteString.copyFrom(MARKER);
  }

  /** What other machines look for. Empty unless the store is a folder. */
  public static String localMarker(Bucket bucket, Place place) {
    return bucket.localPath(marker(place.getAnchor()));
  }

  /** How a refusal says that the store lacks a folder's marker. */
  public static String lackOf(String folder) {
    return "it lacks " + marker(folder);
  }

  public static String marker(String folder) {
    return folder + "/README";
  }
}
