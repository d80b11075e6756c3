package squall.replication.directory;

import java.util.List;
import squall.replication.wire.Directory;
import squall.replication.wire.DirectoryChange;
import squall.replication.wire.Placement;

/**
 * Numbers the directory's versions. A plan that only moves leaders is upkeep: a history that lacks
 * it has lost nothing. But servers take whichever directory has the higher version, so upkeep on
 * old disks must never outrank a change that someone asked for. Each such change therefore begins a
 * block of versions, and upkeep counts on within its block.
 */
final class Versions {
  static final long BLOCK = 256;

  private Versions() {}

  static boolean isUpkeep(DirectoryChange change) {
    Directory known = change.getKnown();
    DirectoryChange.Plan plan = change.getPlan();
    return change.hasPlan()
        && known.getInBlocks()
        && (known.getVersion() + 1) % BLOCK != 0
        && plan.getVersionsSkipped() == 0
        && plan.getDroppedCount() == 0
        && plan.getServersList().equals(known.getServersList())
        && plan.getRetiredList().equals(known.getRetiredList())
        && replicas(plan.getPlacementsList()).equals(replicas(known.getPlacementsList()));
  }

  /** A copy of a directory, with the version that it has after a change. */
  static Directory.Builder next(Directory base, DirectoryChange change) {
    long version = base.getVersion();
    return change.getInBlocks() && !isUpkeep(change)
        ? base.toBuilder().setVersion((version / BLOCK + 1) * BLOCK).setInBlocks(true)
        : base.toBuilder().setVersion(version + 1);
  }

  private static List<? extends List<String>> replicas(List<Placement> placements) {
    return placements.stream().map(Placement::getServersList).toList();
  }
}
