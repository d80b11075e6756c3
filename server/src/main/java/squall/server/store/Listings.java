package squall.server.store;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import squall.platform.Bucket;
import squall.platform.Bucket.Item;
import squall.server.proto.Place;

/** Lists the few notes that servers keep in a place, beside its objects. */
public final class Listings {
  private Listings() {}

  /** A store that is away would seem to have none. */
  public static List<Item> whole(Bucket bucket, Place place, String prefix) throws IOException {
    List<Item> items = new ArrayList<>();
    Presence.require(bucket, place);
    try (Bucket.Listing listing = bucket.list(prefix)) {
      while (items.addAll(listing.next())) {
        // The last page is empty.
      }
    }
    Presence.require(bucket, place);
    return items;
  }
}
