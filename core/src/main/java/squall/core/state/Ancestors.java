package squall.core.state;

import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import squall.core.proto.SweepDefinition;

/**
 * The sweeps that a rerun descends from. The nearest that is still kept lists it among its reruns,
 * so that deleting one rerun does not hide the failures of later ones.
 */
public final class Ancestors {
  private Ancestors() {}

  /** Nearest first. A rerun that Squall 0.1.0 made knows only one. */
  public static List<Long> of(SweepDefinition sweep) {
    return sweep.getRerunOf() == 0
        ? List.of()
        : Stream.concat(Stream.of(sweep.getRerunOf()), sweep.getAncestorsList().stream()).toList();
  }

  public static void link(Batches batches, Batch original, long rerun) {
    original.reruns.add(rerun);
    batches.changed(original);
  }

  /** Takes a deleted sweep off its ancestor's list, and puts its own reruns there. */
  public static void unlink(Batches batches, Batch deleted) {
    Batch ancestor = nearest(batches, deleted);
    if (ancestor == null || !ancestor.reruns.remove(deleted.id)) {
      return;
    }
    batches.changed(ancestor);
    for (long id : deleted.reruns) {
      Batch rerun = batches.find(id);
      if (rerun != null && of(rerun.header().getSweep()).contains(ancestor.id)) {
        ancestor.reruns.add(id);
      }
    }
    ancestor.reruns.sort(null);
  }

  private static @Nullable Batch nearest(Batches batches, Batch rerun) {
    for (long id : of(rerun.header().getSweep())) {
      Batch ancestor = batches.find(id);
      if (ancestor != null) {
        return ancestor;
      }
    }
    return null;
  }
}
