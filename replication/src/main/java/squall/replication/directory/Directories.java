package squall.replication.directory;

import com.google.protobuf.ByteString;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import squall.replication.NodeConfig;
import squall.replication.Server;
import squall.replication.peers.Replicas;
import squall.replication.wire.Directory;
import squall.replication.wire.Listing;

/** Makes the directories that a server starts from. */
public final class Directories {
  private Directories() {}

  /** Version 0: only the seeds, for a server that has yet to hear the real one. */
  public static Directory unheard(NodeConfig config) {
    return Directory.newBuilder()
        .setPartitions(config.partitions())
        .setReplicas(config.replicas())
        .addAllServers(config.seeds().stream().map(server -> listing(server).build()).toList())
        .build();
  }

  /** Version 1, the same for every founder whatever the order of its seeds. */
  public static Directory first(NodeConfig config, Map<String, ByteString> settings) {
    Directory directory = unheard(config);
    List<String> names = config.seeds().stream().map(Server::name).sorted().toList();
    Layout layout = new Layout(directory);
    for (int group = 0; group <= config.partitions(); group++) {
      for (int i = 0; i < Replicas.wanted(directory, group, names.size(), _ -> true); i++) {
        layout.addBest(group, names);
      }
    }
    boolean moved = true;
    while (moved) {
      moved = layout.moveReplica(names, _ -> true) >= 0;
    }
    for (int group = 0; group <= config.partitions(); group++) {
      layout.chooseLeader(group, _ -> true);
    }
    do {
      moved = layout.moveLeader((_, _) -> true);
    } while (moved);
    return directory.toBuilder()
        .setVersion(1)
        .setInBlocks(true)
        .addAllPlacements(layout.placements())
        .putAllSettings(new TreeMap<>(settings))
        .build();
  }

  static Listing.Builder listing(Server server) {
    return Listing.newBuilder()
        .setName(server.name())
        .setUrl(server.url())
        .setPeerAddress(server.peerAddress())
        .setZone(server.zone());
  }

  public static Server server(Listing listing) {
    return new Server(
        listing.getName(), listing.getUrl(), listing.getPeerAddress(), listing.getZone());
  }
}
