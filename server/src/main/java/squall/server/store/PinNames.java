package squall.server.store;

import com.google.common.primitives.Longs;
import org.jspecify.annotations.Nullable;
import squall.platform.Bucket.Item;
import squall.server.proto.BackupPin;
import squall.server.proto.Place;

/** What a backup's pin is called, for users and in the store. */
public final class PinNames {
  private PinNames() {}

  /** Null unless the item is of a pin's mark. */
  public static @Nullable Long numberOf(Place place, Item item) {
    String start = markers(place);
    return item.name().startsWith(start)
        ? Longs.tryParse(item.name().substring(start.length()).replace(TimeMark.SEAL, ""))
        : null;
  }

  public static String markers(Place place) {
    return place.getFolder() + "/pin-";
  }

  public static String marker(Place place, BackupPin pin) {
    return markers(place) + pin.getNumber();
  }

  public static String id(BackupPin pin) {
    return "b" + Long.toString(pin.getNumber(), Character.MAX_RADIX);
  }
}
