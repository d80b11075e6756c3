package squall.server.board;

import static java.util.Comparator.comparingInt;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.function.Predicate;
import squall.core.proto.Shape;

/**
 * The groups that have lines. Each is filed under the least used of its {@link PlacementKeys}, so a
 * machine meets few groups that it cannot run, however many there are.
 */
final class ShapeGroups {
  private static final Comparator<ShapeGroup> NARROWEST_FIRST =
      comparingInt((ShapeGroup group) -> group.shape().getSlots())
          .thenComparingLong(group -> group.id);

  private final Map<ShapeGroup.Key, ShapeGroup> byShape = new HashMap<>();
  private final Map<String, SortedSet<ShapeGroup>> byTrait = new HashMap<>();
  private long lastId;

  /** The group for jobs of this shape, made if need be. */
  ShapeGroup of(Shape shape) {
    Shape.Builder shared =
        shape.toBuilder().clearSetupKey().clearAvoids().clearMemoryMib().clearRequire();
    if (shape.hasPlacement()) {
      shared.getPlacementBuilder().clearNotOn().clearOnlyOn();
    }
    return byShape.computeIfAbsent(
        new ShapeGroup.Key(shared.build(), shape.getRequireCount() > 0), this::add);
  }

  /** The group for those of another's lines that require one more label. */
  ShapeGroup within(ShapeGroup group, String label, String value) {
    Shape shape = group.shape().toBuilder().putRequire(label, value).build();
    return byShape.computeIfAbsent(new ShapeGroup.Key(shape, true), this::add);
  }

  void remove(ShapeGroup group) {
    byShape.remove(group.key);
    SortedSet<ShapeGroup> filed = filedUnder(group.trait);
    filed.remove(group);
    if (filed.isEmpty()) {
      byTrait.remove(group.trait);
    }
  }

  /** All that such a machine can run, and perhaps some others. */
  List<ShapeGroup> candidates(List<String> traits, int slots) {
    List<ShapeGroup> found = new ArrayList<>();
    for (String trait : traits) {
      for (ShapeGroup group : filedUnder(trait)) {
        if (group.shape().getSlots() > slots) {
          break;
        }
        found.add(group);
      }
    }
    return found;
  }

  boolean hasShape(Predicate<Shape> test) {
    return byShape.keySet().stream().map(ShapeGroup.Key::shape).anyMatch(test);
  }

  boolean hasWork() {
    return byShape.values().stream().anyMatch(group -> group.best(Fit.ANY) != null);
  }

  private ShapeGroup add(ShapeGroup.Key key) {
    String trait =
        Collections.min(
            PlacementKeys.of(key.shape()), comparingInt(each -> filedUnder(each).size()));
    ShapeGroup group = new ShapeGroup(key, ++lastId, trait);
    byTrait.computeIfAbsent(trait, _ -> new TreeSet<>(NARROWEST_FIRST)).add(group);
    return group;
  }

  private SortedSet<ShapeGroup> filedUnder(String trait) {
    return byTrait.getOrDefault(trait, Collections.emptySortedSet());
  }
}
