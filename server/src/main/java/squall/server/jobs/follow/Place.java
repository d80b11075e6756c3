package squall.server.jobs.follow;

import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import squall.server.jobs.input.Cursor;

/**
 * How far a follower has got in one partition's journal. That numbers ended jobs in the order of
 * the log, so a place means the same at any server and after any failover.
 */
final class Place {
  final int partition;
  long position;

  /** Unless 0: jobs that had ended by this entry of the log are not wanted. */
  long endedAfter;

  /** The branch of the log that those numbers belong to. */
  int branchTag;

  /** It is past all that had ended when the call in hand began. No cursor holds this. */
  boolean caughtUp;

  private Place(int partition) {
    this.partition = partition;
  }

  /** A place for each partition. */
  static List<Place> decode(String cursor, int count) {
    long[] numbers =
        Cursor.ENDED_AFTER.isKindOf(cursor)
            ? Cursor.ENDED_AFTER.decode(cursor, 3 * count)
            : Arrays.copyOf(Cursor.ENDED.decode(cursor, count), 3 * count);
    List<Place> places = IntStream.range(0, count).mapToObj(Place::new).toList();
    for (Place place : places) {
      place.position = numbers[place.partition];
      place.endedAfter = numbers[count + place.partition];
      place.branchTag = (int) numbers[2 * count + place.partition];
    }
    return places;
  }

  static String encode(List<Place> places) {
    int count = places.size();
    long[] numbers = new long[3 * count];
    for (Place place : places) {
      numbers[place.partition] = place.position;
      numbers[count + place.partition] = place.endedAfter;
      numbers[2 * count + place.partition] = Integer.toUnsignedLong(place.branchTag);
    }
    return Arrays.stream(numbers, count, 3 * count).allMatch(number -> number == 0)
        ? Cursor.ENDED.encode(Arrays.copyOf(numbers, count))
        : Cursor.ENDED_AFTER.encode(numbers);
  }

  void skipTo(long later) {
    position = Math.max(position, later);
  }
}
