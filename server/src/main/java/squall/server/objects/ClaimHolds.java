package squall.server.objects;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import squall.platform.Bucket;
import squall.platform.Bucket.Item;
import squall.server.FrontParts;
import squall.server.jobs.input.References;
import squall.server.proto.Place;
import squall.server.store.Claims;
import squall.server.store.Listings;
import squall.server.store.ObjectStore;
import squall.server.store.Presence;

/**
 * Keeps the objects that {@link Claims} name. A claim whose server died may be the only trace of a
 * lost history, so it holds for a week, as a branch does. It runs on the front's loop.
 */
final class ClaimHolds {
  private static final int MOST_REMEMBERED = 100_000;

  private final FrontParts parts;

  /** By a file's name. Files never change. Any thread may use it. */
  private final Cache<String, List<String>> stems =
      CacheBuilder.newBuilder()
          .maximumWeight(MOST_REMEMBERED)
          .<String, List<String>>weigher((_, lines) -> 1 + lines.size())
          .build();

  ClaimHolds(FrontParts parts) {
    this.parts = parts;
  }

  /** A claim lies in the place that was current, which need not be its object's. */
  CompletableFuture<List<Item>> unheld(List<Item> unneeded) {
    long oldestMs = BranchMarkers.expiredMs(parts);
    ObjectStore store = parts.store();
    return store
        .inOwnPlaces(place -> store.link(place).send(bucket -> read(bucket, place, oldestMs)))
        .thenApply(
            places ->
                unneeded.stream()
                    .filter(
                        item -> {
                          String stem = Claims.stem(References.parse(item.name()));
                          return places.stream().noneMatch(claimed -> claimed.contains(stem));
                        })
                    .toList());
  }

  boolean isOldClaim(Place place, Item item) {
    return item.name().startsWith(Claims.folder(place))
        && item.writtenMs() <= BranchMarkers.expiredMs(parts);
  }

  private Set<String> read(Bucket bucket, Place place, long oldestMs) throws IOException {
    Set<String> claimed = new HashSet<>();
    for (Item file : Listings.whole(bucket, place, Claims.folder(place))) {
      if (file.name().endsWith(Claims.SUFFIX) && file.writtenMs() > oldestMs) {
        claimed.addAll(read(bucket, place, file));
      }
    }
    return claimed;
  }

  private List<String> read(Bucket bucket, Place place, Item file) throws IOException {
    List<String> lines = stems.getIfPresent(file.name());
    if (lines == null) {
      try {
        byte[] text = bucket.read(file.name(), 0, (int) Math.max(1, file.bytes()));
        lines = new String(text, UTF_8).lines().toList();
      } catch (NoSuchFileException settled) {
        Presence.require(bucket, place);
        return List.of();
      }
      stems.put(file.name(), lines);
    }
    return lines;
  }
}
