package squall.replication.directory;

import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import squall.platform.PeerGuard;
import squall.replication.peers.Roster;
import squall.replication.wire.Directory;
import squall.replication.wire.Listing;

/**
 * Whose keys open the cluster. The certificate authority admits a key, and the directory bars it:
 * each listing gathers the keys that its server shows, and those are refused once it has left. So a
 * renewed certificate needs no majority, and a server with an old disk can hear newer members.
 */
public final class MemberKeys implements PeerGuard {
  /** A listing keeps only its latest keys, and earlier ones are barred. */
  static final int KEPT = 8;

  private final Roster roster;
  private final String ownKey;
  private final Consumer<Standing> onDismissal;

  /** By listed address. */
  private final Map<String, Credential> shown = new ConcurrentHashMap<>();

  public MemberKeys(Roster roster, String ownKey, Consumer<Standing> onDismissal) {
    this.roster = roster;
    this.ownKey = ownKey;
    this.onDismissal = onDismissal;
  }

  @Override
  public Standing judge(String address, Credential credential) {
    Directory directory = roster.directory();
    Optional<Listing> listed =
        Listings.all(directory).filter(it -> it.getPeerAddress().equals(address)).findFirst();
    Standing standing = Listings.standing(directory, credential.key());
    if (standing != Standing.WELCOME) {
      return standing;
    } else if (listed.isEmpty() ? hasLeft(credential.name()) : !isFor(listed.get(), credential)) {
      // With no leader to hear, it may be this server's list that is wrong.
      boolean current = roster.leaderReport(directory.getPartitions()) != null;
      return current ? Standing.MISPLACED : Standing.WELCOME;
    }
    listed.ifPresent(_ -> shown.put(address, credential));
    return Standing.WELCOME;
  }

  /** A folder that was written while there was no majority has no key on record. */
  private boolean hasLeft(String name) {
    return !name.isEmpty()
        && roster.listing(name) == null
        && roster.retired(name) == null
        && roster.directory().getFormerList().stream().anyMatch(it -> it.getName().equals(name));
  }

  @Override
  public long version() {
    return roster.directory().getVersion();
  }

  @Override
  public void dismissed(Standing own, long version) {
    if (version > version()) {
      onDismissal.accept(own);
    }
  }

  /** The key that a listed server shows, if its listing lacks it. */
  Optional<String> unlisted(Listing server) {
    Optional<String> key =
        server.getName().equals(roster.self())
            ? Optional.of(ownKey)
            : Optional.ofNullable(shown.get(server.getPeerAddress()))
                .filter(credential -> isFor(server, credential))
                .map(Credential::key);
    return key.filter(it -> !it.isEmpty() && !server.getKeysList().contains(it))
        .filter(it -> Listings.standing(roster.directory(), it) == Standing.WELCOME);
  }

  private static boolean isFor(Listing server, Credential credential) {
    return credential.name().isEmpty() || credential.name().equals(server.getName());
  }
}
