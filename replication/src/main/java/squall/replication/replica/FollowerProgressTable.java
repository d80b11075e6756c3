package squall.replication.replica;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;
import squall.replication.peers.Memberships;
import squall.replication.wire.Membership;

/** A leader's feed for each other member, and what a majority of the voters has reached. */
final class FollowerProgressTable {
  private final ReplicaContext context;
  private final Applier applier;
  private final Map<String, FollowerProgress> feeds = new TreeMap<>();
  private List<FollowerProgress> voters = List.of();
  private int transfers;

  FollowerProgressTable(ReplicaContext context, Applier applier) {
    this.context = context;
    this.applier = applier;
    followMembership();
  }

  @Nullable FollowerProgress of(String server) {
    return feeds.get(server);
  }

  /** All but the leader. */
  List<FollowerProgress> voters() {
    return voters;
  }

  void followMembership() {
    Membership membership = context.log.membership();
    List<String> others = new ArrayList<>(Memberships.members(membership));
    others.remove(context.node.self);
    feeds.values().stream()
        .filter(progress -> !others.contains(progress.server()))
        .forEach(FollowerProgress::close);
    feeds.keySet().retainAll(others);
    for (String server : others) {
      feeds.computeIfAbsent(
          server, _ -> new FollowerProgress(context, applier, server, () -> ++transfers));
    }
    voters =
        feeds.values().stream()
            .filter(progress -> Memberships.votes(membership, progress.server()))
            .toList();
  }

  /** The highest value that more than half of the voters have reached. A leader is always one. */
  long majority(long own, ToLongFunction<FollowerProgress> reached) {
    long[] values = new long[voters.size() + 1];
    Arrays.setAll(values, i -> i < voters.size() ? reached.applyAsLong(voters.get(i)) : own);
    Arrays.sort(values);
    return values[(values.length - 1) / 2];
  }

  boolean sendingSnapshot() {
    return feeds.values().stream().anyMatch(FollowerProgress::sendingSnapshot);
  }

  long pinnedSegment() {
    return feeds.values().stream()
        .mapToLong(FollowerProgress::pinnedSegment)
        .min()
        .orElse(Long.MAX_VALUE);
  }

  /** See {@link FollowerProgress#pump}. */
  void pump(long round) {
    feeds.values().forEach(follower -> follower.pump(round));
  }

  void tick() {
    feeds.values().forEach(FollowerProgress::tick);
  }

  void close() {
    feeds.values().forEach(FollowerProgress::close);
  }
}
