package squall.core.model;

import java.util.AbstractMap;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Is to a {@link LinkedHashMap} what {@link SmallSet} is to a set. Its views cannot change it. */
public final class SmallMap<K, V> extends AbstractMap<K, V> {
  private @Nullable K onlyKey;
  private @Nullable V onlyValue;
  private @Nullable Map<K, V> many;

  @Override
  public @Nullable V get(Object key) {
    return many != null ? many.get(key) : key.equals(onlyKey) ? onlyValue : null;
  }

  @Override
  public boolean containsKey(Object key) {
    return get(key) != null;
  }

  @Override
  public @Nullable V put(K key, V value) {
    if (onlyKey != null && !onlyKey.equals(key)) {
      many = new LinkedHashMap<>(this);
      onlyKey = null;
      onlyValue = null;
    }
    if (many != null) {
      return many.put(key, value);
    }
    V before = onlyValue;
    onlyKey = key;
    onlyValue = value;
    return before;
  }

  @Override
  public @Nullable V remove(Object key) {
    if (many != null) {
      return many.remove(key);
    }
    V before = get(key);
    if (before != null) {
      onlyKey = null;
      onlyValue = null;
    }
    return before;
  }

  @Override
  public int size() {
    return many != null ? many.size() : onlyKey == null ? 0 : 1;
  }

  /** It is good only until the next change. */
  @Override
  public Set<Entry<K, V>> entrySet() {
    if (many != null) {
      return Collections.unmodifiableSet(many.entrySet());
    }
    return onlyKey == null || onlyValue == null ? Set.of() : Set.of(Map.entry(onlyKey, onlyValue));
  }
}
