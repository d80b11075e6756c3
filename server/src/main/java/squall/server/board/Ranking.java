package squall.server.board;

import it.unimi.dsi.fastutil.HashCommon;
import java.util.Objects;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * A sorted set whose searches skip members whose memory is outside a range, or that have no jobs in
 * the partitions asked for, without visiting them. It is a treap in which each member also
 * describes its subtree.
 */
final class Ranking<T extends Ranking.Member<T>> {
  private @Nullable T root;
  private int size;

  /** Its order, memory and partitions must not change while it is in a ranking. */
  abstract static class Member<T extends Member<T>> implements Comparable<T> {
    // The least and the most that one of its jobs needs.
    long memoryMib;
    long topMemoryMib;

    /** A set of {@link PartitionHints#bit}. */
    long partitions;

    final int heapOrder;
    @Nullable T left;
    @Nullable T right;
    long leastMemoryMib;
    long mostMemoryMib;
    long allPartitions;

    Member(long id) {
      heapOrder = (int) HashCommon.murmurHash3(id);
    }
  }

  int size() {
    return size;
  }

  long leastMemoryMib() {
    return root == null ? Long.MAX_VALUE : root.leastMemoryMib;
  }

  long mostMemoryMib() {
    return root == null ? 0 : root.mostMemoryMib;
  }

  long allPartitions() {
    return root == null ? 0 : root.allPartitions;
  }

  @Nullable T first() {
    T first = root;
    while (first != null && first.left != null) {
      first = first.left;
    }
    return first;
  }

  void add(T member) {
    member.left = null;
    member.right = null;
    root = add(root, member);
    size++;
  }

  /** It must be a member. */
  void remove(T member) {
    root = remove(root, member);
    size--;
  }

  /**
   * Tests, in order, those that may fit the memory and have one of the partitions, until one
   * passes.
   */
  @Nullable T first(Fit fit, long partitions, Predicate<T> test) {
    return first(root, fit, partitions, test);
  }

  private @Nullable T first(@Nullable T tree, Fit fit, long partitions, Predicate<T> test) {
    if (tree == null
        || !fit.overlaps(tree.leastMemoryMib, tree.mostMemoryMib)
        || (tree.allPartitions & partitions) == 0) {
      return null;
    }
    T earlier = first(tree.left, fit, partitions, test);
    if (earlier != null) {
      return earlier;
    }
    boolean passes =
        fit.overlaps(tree.memoryMib, tree.topMemoryMib)
            && (tree.partitions & partitions) != 0
            && test.test(tree);
    return passes ? tree : first(tree.right, fit, partitions, test);
  }

  private T add(@Nullable T tree, T member) {
    if (tree == null) {
      return summed(member);
    }
    if (member.compareTo(tree) < 0) {
      T child = add(tree.left, member);
      tree.left = child;
      if (child.heapOrder > tree.heapOrder) {
        tree.left = child.right;
        child.right = summed(tree);
        return summed(child);
      }
    } else {
      T child = add(tree.right, member);
      tree.right = child;
      if (child.heapOrder > tree.heapOrder) {
        tree.right = child.left;
        child.left = summed(tree);
        return summed(child);
      }
    }
    return summed(tree);
  }

  private @Nullable T remove(@Nullable T tree, T member) {
    int order = member.compareTo(Objects.requireNonNull(tree));
    if (order == 0) {
      return join(tree.left, tree.right);
    }
    if (order < 0) {
      tree.left = remove(tree.left, member);
    } else {
      tree.right = remove(tree.right, member);
    }
    return summed(tree);
  }

  private @Nullable T join(@Nullable T earlier, @Nullable T later) {
    if (earlier == null || later == null) {
      return earlier == null ? later : earlier;
    }
    if (earlier.heapOrder > later.heapOrder) {
      earlier.right = join(earlier.right, later);
      return summed(earlier);
    }
    later.left = join(earlier, later.left);
    return summed(later);
  }

  private T summed(T tree) {
    tree.leastMemoryMib = tree.memoryMib;
    tree.mostMemoryMib = tree.topMemoryMib;
    tree.allPartitions = tree.partitions;
    include(tree, tree.left);
    include(tree, tree.right);
    return tree;
  }

  private void include(T tree, @Nullable T child) {
    if (child != null) {
      tree.leastMemoryMib = Math.min(tree.leastMemoryMib, child.leastMemoryMib);
      tree.mostMemoryMib = Math.max(tree.mostMemoryMib, child.mostMemoryMib);
      tree.allPartitions |= child.allPartitions;
    }
  }
}
