package squall.server.host;

import com.google.protobuf.ByteString;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import squall.platform.Loop;
import squall.replication.Answer;
import squall.replication.Cluster;
import squall.replication.Server;
import squall.server.call.Refusal;
import squall.server.jobs.input.Stamp;

/** The setting that names the region in which leaders belong. */
final class HomeRegion {
  private HomeRegion() {}

  /** Empty if the cluster has none. */
  static String of(Cluster cluster) {
    return cluster.settings().getOrDefault(Cluster.HOME_REGION, ByteString.EMPTY).toStringUtf8();
  }

  /** An empty region removes it. This server's copy of the settings must be fresh. */
  static CompletableFuture<Answer> set(Cluster cluster, Loop loop, String region, Stamp stamp) {
    if (!stamp.isDoneIn(cluster) && !region.isEmpty()) {
      requireAServerIn(cluster, region);
    }
    ByteString was = cluster.settings().get(Cluster.HOME_REGION);
    ByteString home = region.isEmpty() ? null : ByteString.copyFromUtf8(region);
    return Admissions.change(
        done -> cluster.changeSetting(Cluster.HOME_REGION, was, home, stamp.receipt(), loop, done));
  }

  private static void requireAServerIn(Cluster cluster, String region) {
    List<String> regions =
        cluster.members().stream()
            .map(member -> Server.regionOf(member.zone()))
            .filter(it -> !it.isEmpty())
            .distinct()
            .sorted()
            .toList();
    if (!regions.contains(region)) {
      throw Refusal.Kind.INVALID.because(
          "The cluster has no server in that region. "
              + (regions.isEmpty()
                  ? "A server has a region if it was added with a zone such as eu-west/a."
                  : "Its regions are " + String.join(", ", regions) + "."));
    }
  }
}
