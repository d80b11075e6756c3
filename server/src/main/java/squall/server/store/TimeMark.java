package squall.server.store;

import com.google.common.primitives.Bytes;
import com.google.common.primitives.Longs;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.NoSuchFileException;
import java.time.Duration;
import java.util.Optional;
import squall.platform.Bucket;
import squall.server.proto.Place;

/**
 * A moment by the store's own clock, for a hold on all that was stored before it. It is a marker,
 * and a seal with the time that the marker was given. A copy of the store gives objects new times
 * in any order, and shows by a marker that no longer matches its seal.
 *
 * @param markedMs when it was made
 * @param throughMs no object that was there by then has a later time
 */
public record TimeMark(long markedMs, long throughMs) {
  public static final String SEAL = ".sealed";

  /** A store may give a time in whole seconds, and its machines do not share a clock. */
  private static final long MARGIN_MS = 5_000;

  /** From the marker's arrival, until a copy into the same place must have ended. */
  private static final Duration COPYING = Duration.ofDays(7);

  /** One that is yet to be made. */
  public static final TimeMark FUTURE = new TimeMark(Long.MAX_VALUE, Long.MAX_VALUE);

  /** It replaces one of that name with another ID. */
  public static TimeMark readOrWrite(Bucket bucket, Place place, String name, long id)
      throws IOException {
    Optional<TimeMark> made = read(bucket, name, id);
    if (made.isPresent()) {
      return made.get();
    }
    Presence.require(bucket, place);
    bucket.write(name, Longs.toByteArray(id));
    long writtenMs = bucket.stat(name).writtenMs();
    bucket.write(name + SEAL, Bytes.concat(Longs.toByteArray(id), Longs.toByteArray(writtenMs)));
    Presence.require(bucket, place);
    return of(writtenMs, writtenMs);
  }

  /** Empty unless a whole one with this ID is there. Read it after listing what it may hold. */
  public static Optional<TimeMark> read(Bucket bucket, String name, long id) throws IOException {
    try {
      ByteBuffer seal = ByteBuffer.wrap(bucket.read(name + SEAL, 0, 2 * Long.BYTES));
      return seal.remaining() == 2 * Long.BYTES && seal.getLong() == id
          ? Optional.of(of(seal.getLong(), bucket.stat(name).writtenMs()))
          : Optional.empty();
    } catch (NoSuchFileException _) {
      return Optional.empty();
    }
  }

  private static TimeMark of(long sealedMs, long writtenMs) {
    return new TimeMark(
        Math.min(sealedMs, writtenMs),
        writtenMs + (writtenMs == sealedMs ? MARGIN_MS : COPYING.toMillis()));
  }

  /** A place that was moved takes no new objects, but copies may arrive at any time. */
  public TimeMark in(Place place, ObjectStore store) {
    return place.getCopied() && !store.isCurrent(place)
        ? new TimeMark(markedMs, Long.MAX_VALUE)
        : this;
  }

  public boolean covers(Bucket.Item item) {
    return item.writtenMs() <= throughMs;
  }
}
