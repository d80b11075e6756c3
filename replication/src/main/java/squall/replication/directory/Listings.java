package squall.replication.directory;

import static squall.replication.NodeConfig.MAX_SERVERS;
import static squall.replication.directory.Refusal.require;

import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.stream.Stream;
import squall.platform.PeerGuard.Standing;
import squall.replication.Server;
import squall.replication.wire.Directory;
import squall.replication.wire.DirectoryChange;
import squall.replication.wire.DirectoryOrBuilder;
import squall.replication.wire.FormerServer;
import squall.replication.wire.Listing;

/** The rules by which servers enter and leave a directory. */
final class Listings {
  private static final int MAX_FORMER = 1_000;
  private static final int MAX_ISSUED = 32;

  private Listings() {}

  /** The listed servers, and then the retired. */
  static Stream<Listing> all(DirectoryOrBuilder directory) {
    return Stream.concat(directory.getServersList().stream(), directory.getRetiredList().stream());
  }

  /** Servers may share a key, as with a wildcard certificate. It is barred when the last leaves. */
  static Standing standing(DirectoryOrBuilder directory, String key) {
    return all(directory).anyMatch(server -> server.getKeysList().contains(key))
        ? Standing.WELCOME
        : directory.getFormerList().reversed().stream()
            .filter(former -> former.getKeysList().contains(key))
            .findFirst()
            .map(former -> former.getSuperseded() ? Standing.SUPERSEDED : Standing.REMOVED)
            .orElse(Standing.WELCOME);
  }

  static FormerServer former(Listing server, boolean superseded) {
    return FormerServer.newBuilder()
        .setName(server.getName())
        .addAllKeys(
            Stream.concat(server.getKeysList().stream(), server.getIssuedKeysList().stream())
                .distinct()
                .toList())
        .setSuperseded(superseded)
        .build();
  }

  static FormerServer lost(Listing server) {
    return former(server, false).toBuilder().setLostIn(server.getZone()).build();
  }

  static void plan(Directory.Builder next, DirectoryChange.Plan plan) {
    next.clearServers().addAllServers(plan.getServersList());
    next.clearRetired().addAllRetired(plan.getRetiredList());
    plan.getDroppedList().forEach(former -> bar(next, former));
    while (next.getServersCount() + next.getRetiredCount() > MAX_SERVERS) {
      forgetRetired(next, next.getRetired(0)::equals, true);
    }
    next.getServersBuilderList().forEach(server -> trimKeys(next, server));
  }

  static void add(Directory.Builder next, Listing server) throws Refusal {
    for (Listing other : next.getServersList()) {
      require(!other.getName().equals(server.getName()), Server.nameIsTaken(server.getName()));
      require(
          !sameAddress(other, server),
          "Server %s already has the address %s."
              .formatted(other.getName(), server.getPeerAddress()));
    }
    require(
        next.getServersCount() < MAX_SERVERS, "A cluster has at most " + MAX_SERVERS + " servers.");
    Predicate<Listing> named = other -> other.getName().equals(server.getName());
    Listing.Builder added = server.toBuilder();
    // A retired server that is added as it was keeps its keys.
    next.getRetiredList().stream()
        .filter(named.and(other -> sameAddress(other, server)))
        .forEach(
            other ->
                added.addAllKeys(other.getKeysList()).addAllIssuedKeys(other.getIssuedKeysList()));
    forgetRetired(next, named.or(other -> sameAddress(other, server)), false);
    next.addServers(added);
  }

  static void reissue(Directory.Builder next, Listing again) {
    for (Listing.Builder server : next.getServersBuilderList()) {
      if (server.getName().equals(again.getName())) {
        List<String> keys =
            Stream.concat(server.getIssuedKeysList().stream(), again.getKeysList().stream())
                .distinct()
                .toList();
        server
            .clearIssuedKeys()
            .addAllIssuedKeys(keys.subList(Math.max(0, keys.size() - MAX_ISSUED), keys.size()));
      }
    }
  }

  /**
   * A spare at the address of a silent server is that server with an empty disk. Any other is a new
   * one, and if the cluster has its size, a silent server leaves for it in the usual way: it stays
   * a voter until its successor is one.
   */
  static void join(Directory.Builder next, DirectoryChange.Join join) throws Refusal {
    Listing spare = join.getServer();
    String key = spare.getKeys(0);
    // A server that was only superseded may have no other key. Entries of 0.4.0 have no proof.
    Standing standing = standing(next, key);
    require(
        standing == Standing.WELCOME
            || (standing == Standing.SUPERSEDED && !spare.getJoinProof().isEmpty()),
        "A server with this key has left the cluster.");
    List<Listing.Builder> staying =
        next.getServersBuilderList().stream().filter(server -> !server.getLeaving()).toList();
    Predicate<Listing.Builder> there = server -> sameAddress(server.build(), spare);
    // Anybody can learn a server's address and key, so those alone make no repeat.
    if (staying.stream()
        .filter(there)
        .filter(server -> server.getJoinProof().equals(spare.getJoinProof()))
        .anyMatch(server -> server.getKeysList().contains(key))) {
      return;
    }
    List<Listing.Builder> silent =
        join.getSilentList().stream()
            .flatMap(
                name ->
                    next.getServersBuilderList().stream().filter(it -> it.getName().equals(name)))
            .toList();
    List<Listing.Builder> vacant = silent.stream().filter(server -> !server.getLeaving()).toList();
    require(
        staying.size() - vacant.size() < join.getSize(),
        "There is no vacancy: the token allows %d servers.".formatted(join.getSize()));
    // A superseded server may never finish leaving, if its successor has died too.
    Optional<Listing.Builder> same =
        silent.stream()
            .filter(there)
            .filter(it -> it.getSuperseded() || !it.getLeaving())
            .findFirst();
    if (same.isPresent()) {
      Listing.Builder server = same.get().setLeaving(false).setSuperseded(false);
      server.setUrl(spare.getUrl()).setZone(spare.getZone()).setJoinProof(spare.getJoinProof());
      trimKeys(next, server.addKeys(key));
    } else {
      add(next, spare);
    }
    if (staying(next) > Math.max(staying.size(), join.getSize())) {
      vacant.stream()
          .max(Comparator.comparing(server -> server.getZone().equals(spare.getZone())))
          .ifPresent(server -> supersede(server, spare, next));
    }
    while (next.getRetiredCount() > 0 && staying(next) + next.getRetiredCount() > join.getSize()) {
      standIn(spare, next.getRetired(0), next);
      forgetRetired(next, next.getRetired(0)::equals, true);
    }
  }

  private static void supersede(Listing.Builder server, Listing spare, Directory.Builder next) {
    server.setLeaving(true).setSuperseded(true);
    standIn(spare, server.build(), next);
  }

  private static void standIn(Listing spare, Listing server, Directory.Builder next) {
    String zone = server.getStandsInFor().isEmpty() ? server.getZone() : server.getStandsInFor();
    if (!spare.getJoinProof().isEmpty() && !zone.equals(spare.getZone())) {
      next.getServersBuilderList().stream()
          .filter(heir -> sameAddress(heir.build(), spare))
          .forEach(heir -> heir.setStandsInFor(zone));
    }
  }

  static void leave(Directory.Builder next, String name) throws Refusal {
    Predicate<Listing> named = server -> server.getName().equals(name);
    require(all(next).anyMatch(named), "The cluster has no server named " + name + ".");
    forgetRetired(next, named, false);
    for (Listing.Builder server : next.getServersBuilderList()) {
      if (server.getName().equals(name)) {
        server.setLeaving(true).setSuperseded(false);
        require(
            staying(next) >= next.getReplicas(),
            "Without %s, %d servers would be left for %d replicas of each partition. Add a server first."
                .formatted(name, staying(next), next.getReplicas()));
      }
    }
  }

  private static long staying(Directory.Builder next) {
    return next.getServersList().stream().filter(server -> !server.getLeaving()).count();
  }

  private static boolean sameAddress(Listing one, Listing other) {
    return one.getPeerAddress().equals(other.getPeerAddress());
  }

  private static void forgetRetired(
      Directory.Builder next, Predicate<Listing> which, boolean superseded) {
    List<Listing> retired = List.copyOf(next.getRetiredList());
    retired.stream().filter(which).forEach(server -> bar(next, former(server, superseded)));
    next.clearRetired().addAllRetired(retired.stream().filter(which.negate()).toList());
  }

  private static void trimKeys(Directory.Builder next, Listing.Builder server) {
    List<String> keys = List.copyOf(server.getKeysList());
    int old = keys.size() - MemberKeys.KEPT;
    if (old > 0) {
      server.clearKeys().addAllKeys(keys.subList(old, keys.size()));
      bar(next, FormerServer.newBuilder().addAllKeys(keys.subList(0, old)).build());
    }
  }

  private static void bar(Directory.Builder next, FormerServer former) {
    if (next.addFormer(former).getFormerCount() > MAX_FORMER) {
      next.removeFormer(0);
    }
  }
}
