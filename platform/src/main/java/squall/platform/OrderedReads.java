package squall.platform;

import java.util.function.BiPredicate;
import org.jspecify.annotations.Nullable;

/** Reads from an ordered map. Callers must not change the arrays that they are given. */
public interface OrderedReads {
  byte @Nullable [] get(byte[] key);

  /** Visits the keys in [from, to) in order, with their values, until the visitor says false. */
  void scan(byte[] from, byte[] to, BiPredicate<byte[], byte[]> visitor);
}
