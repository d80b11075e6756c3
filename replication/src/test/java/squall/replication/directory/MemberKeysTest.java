package squall.replication.directory;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import squall.platform.PeerGuard.Credential;
import squall.platform.PeerGuard.Standing;
import squall.replication.peers.Roster;
import squall.replication.wire.Directory;
import squall.replication.wire.DirectoryChange;
import squall.replication.wire.Listing;

class MemberKeysTest {
  private final Directory.Builder directory =
      Directory.newBuilder().setVersion(1).setPartitions(1).setReplicas(1);

  @Test
  void aFormerServersKeyOpensNothingAtAnyAddress() {
    directory.addServers(server("a", "ka")).addFormer(Listings.former(server("d", "kd"), false));

    assertThat(List.of("a:1", "d:1", "elsewhere:1"))
        .allMatch(address -> keys().judge(address, new Credential("kd", "")) == Standing.REMOVED);
  }

  @Test
  void foldersThatNeverRanAreBarredWithTheirServerAndDisplaceNoKey() {
    directory.addServers(server("d", "running"));
    for (int i = 0; i <= MemberKeys.KEPT; i++) {
      Listings.reissue(directory, server("d", "k" + i));
    }
    Listing listed = directory.getServers(0);
    Listings.plan(directory, DirectoryChange.Plan.newBuilder().addServers(listed).build());
    assertThat(Listings.standing(directory, "running")).isEqualTo(Standing.WELCOME);

    directory.clearServers().addFormer(Listings.former(listed, false));
    assertThat(Listings.standing(directory, "k0")).isEqualTo(Standing.REMOVED);
  }

  @Test
  void aKeyThatServersShareIsBarredOnlyWithTheLast() {
    directory
        .addServers(server("b", "shared"))
        .addFormer(Listings.former(server("d", "shared"), true));
    assertThat(keys().judge("b:1", new Credential("shared", ""))).isEqualTo(Standing.WELCOME);

    directory.clearServers();
    assertThat(keys().judge("b:1", new Credential("shared", ""))).isEqualTo(Standing.SUPERSEDED);
  }

  @Test
  void aRenewedKeyAndOneFromBeforeAnUpgradeAreTakenAndNoted() {
    directory.addServers(server("a")).addServers(server("b", "old"));
    MemberKeys keys = keys();

    assertThat(keys.judge("b:1", new Credential("renewed", ""))).isEqualTo(Standing.WELCOME);
    assertThat(keys.unlisted(directory.getServers(1))).contains("renewed");
    assertThat(keys.unlisted(directory.getServers(0))).contains("own");
  }

  @Test
  void aCertificateThatWasMadeForAnotherServerIsNeverNoted() {
    directory.addServers(server("a")).addServers(server("b"));
    MemberKeys keys = keys();
    keys.judge("b:1", new Credential("kd", "d"));

    assertThat(keys.unlisted(directory.getServers(1))).isEmpty();
  }

  @Test
  void keysThatAListingHasNoRoomForAreBarred() {
    Listing.Builder renewed = server("a").toBuilder();
    for (int i = 0; i <= MemberKeys.KEPT; i++) {
      renewed.addKeys("k" + i);
    }
    Listings.plan(directory, DirectoryChange.Plan.newBuilder().addServers(renewed).build());

    assertThat(Listings.standing(directory, "k0")).isEqualTo(Standing.REMOVED);
    assertThat(directory.getServers(0).getKeysList()).hasSize(MemberKeys.KEPT).contains("k1");
  }

  /** Its key may have been let in again since, and a server that is superseded deletes its data. */
  @Test
  void onlyAPeerWithALaterDirectoryDismissesAServer() {
    Roster roster =
        new Roster("a", directory.addServers(server("a", "own")).setVersion(7).build(), Map.of());
    MemberKeys keys = new MemberKeys(roster, "own", roster::dismiss);

    keys.dismissed(Standing.SUPERSEDED, 6);
    keys.dismissed(Standing.REMOVED, keys.version());
    assertThat(roster.admitted("a")).isTrue();

    keys.dismissed(Standing.SUPERSEDED, 8);
    assertThat(roster.superseded()).isTrue();
  }

  /** One that has joined again with its own key looks like a thief of that server's folder. */
  @Test
  void anOldDiskRefusesAServerThatItKnowsAsReplaced() throws Refusal {
    directory.addServers(server("a", "ka")).addFormer(Listings.former(server("b", "kb"), true));
    MemberKeys ofOldDisk = keys();
    Listing.Builder again = server("b", "kb").toBuilder().setJoinProof("proof");
    Listings.join(directory, DirectoryChange.Join.newBuilder().setServer(again).setSize(3).build());
    Credential shown = new Credential("kb", "");

    assertThat(keys().judge("b:1", shown)).isEqualTo(Standing.WELCOME);
    assertThat(ofOldDisk.judge("b:1", shown)).isNotEqualTo(Standing.WELCOME);
  }

  private MemberKeys keys() {
    return new MemberKeys(new Roster("a", directory.build(), Map.of()), "own", _ -> {});
  }

  private static Listing server(String name, String... keys) {
    return Listing.newBuilder()
        .setName(name)
        .setPeerAddress(name + ":1")
        .addAllKeys(List.of(keys))
        .build();
  }
}
