package squall.core.model;

import com.google.common.collect.Iterators;
import java.util.AbstractSet;
import java.util.Collections;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * A set in the order of insertion that takes 16 bytes until it has a second member, where a {@link
 * LinkedHashSet} takes 128. Every queue has several. Its iterator cannot remove.
 */
public final class SmallSet<E> extends AbstractSet<E> {
  private @Nullable E only;
  private @Nullable Set<E> many;

  @Override
  public boolean add(E member) {
    if (many == null) {
      if (only == null) {
        only = member;
        return true;
      }
      if (only.equals(member)) {
        return false;
      }
      many = new LinkedHashSet<>(4);
      many.add(only);
      only = null;
    }
    return many.add(member);
  }

  @Override
  public boolean remove(Object member) {
    if (many != null) {
      return many.remove(member);
    }
    boolean found = member.equals(only);
    only = found ? null : only;
    return found;
  }

  @Override
  public boolean contains(Object member) {
    return many != null ? many.contains(member) : member.equals(only);
  }

  @Override
  public int size() {
    return many != null ? many.size() : only == null ? 0 : 1;
  }

  @Override
  public Iterator<E> iterator() {
    if (many != null) {
      return Iterators.unmodifiableIterator(many.iterator());
    }
    return only == null ? Collections.emptyIterator() : Iterators.singletonIterator(only);
  }
}
