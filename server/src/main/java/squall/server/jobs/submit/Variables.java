package squall.server.jobs.submit;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntArrays;
import it.unimi.dsi.fastutil.ints.IntComparator;
import java.io.ByteArrayOutputStream;
import java.nio.ByteBuffer;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;
import squall.core.model.FieldCursor;

/**
 * Some variables, as the canonical bytes of a spec that has nothing else: sorted by name, with no
 * name twice. Nothing here parses or checks them.
 */
final class Variables {
  static final Variables NONE = new Variables(new byte[0]);

  /** In the list that {@link #sorted} takes. */
  private static final int NUMBERS_FOR_EACH = 4;

  /** A harness writes its variables in the same order each time, so this is tried first. */
  private static volatile int[] lastOrder = {};

  final byte[] bytes;

  private Variables(byte[] bytes) {
    this.bytes = bytes;
  }

  /**
   * Null if two have one name.
   *
   * @param places for each variable in the job: where it starts, where its name starts and ends,
   *     and where it ends
   */
  static @Nullable Variables sorted(byte[] job, IntArrayList places) {
    int[] at = places.elements();
    IntComparator byName =
        (a, b) -> Arrays.compare(job, at[a + 1], at[a + 2], job, at[b + 1], at[b + 2]);
    int[] order = lastOrder;
    if (order.length * NUMBERS_FOR_EACH != places.size() || !rises(order, byName)) {
      order = new int[places.size() / NUMBERS_FOR_EACH];
      Arrays.setAll(order, place -> place * NUMBERS_FOR_EACH);
      IntArrays.mergeSort(order, byName);
      if (!rises(order, byName)) {
        return null;
      }
      if (order.length > 1) {
        lastOrder = order;
      }
    }
    int size = 0;
    for (int i : order) {
      size += at[i + 3] - at[i];
    }
    byte[] bytes = new byte[size];
    ByteBuffer sorted = ByteBuffer.wrap(bytes);
    for (int i : order) {
      sorted.put(job, at[i], at[i + 3] - at[i]);
    }
    return new Variables(bytes);
  }

  private static boolean rises(int[] order, IntComparator byName) {
    for (int place = 1; place < order.length; place++) {
      if (byName.compare(order[place - 1], order[place]) >= 0) {
        return false;
      }
    }
    return true;
  }

  int size() {
    return bytes.length;
  }

  ByteString encoded() {
    return UnsafeByteOperations.unsafeWrap(bytes);
  }

  /** Those that the others lack, or have with another value. */
  Variables without(Variables others) {
    return others.size() == 0 ? this : select(others, false);
  }

  Variables inCommonWith(Variables others) {
    return select(others, true);
  }

  private Variables select(Variables others, boolean wantsShared) {
    ByteArrayOutputStream selected = new ByteArrayOutputStream();
    FieldCursor other = new FieldCursor(others.bytes, 0);
    for (FieldCursor own = new FieldCursor(bytes, 0); !own.isDone(); own.next()) {
      boolean shared = false;
      while (!shared && !other.isDone()) {
        shared =
            Arrays.equals(bytes, own.start(), own.end(), others.bytes, other.start(), other.end());
        if (!shared && compareNames(own, others.bytes, other) < 0) {
          break;
        }
        other.next();
      }
      if (shared == wantsShared) {
        selected.write(bytes, own.start(), own.end() - own.start());
      }
    }
    return new Variables(selected.toByteArray());
  }

  /** The name is the first field of an entry. */
  private int compareNames(FieldCursor own, byte[] others, FieldCursor other) {
    FieldCursor name = new FieldCursor(bytes, own.body());
    FieldCursor its = new FieldCursor(others, other.body());
    return Arrays.compare(bytes, name.body(), name.end(), others, its.body(), its.end());
  }
}
