package squall.server.host.http;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import squall.api.Role;
import squall.api.Token;
import squall.platform.sim.World;
import squall.server.host.security.TokenTable;
import squall.server.host.security.Tokens;

/** Who may trust a disk, or declare a server lost. */
class RepairTokensTest {
  private final Token founder = admin("founder");
  private final Token leaver = admin("leaver");
  private final World world = new World(1);
  private final SettingsOnlyCluster cluster =
      new SettingsOnlyCluster(
          Map.of(TokenTable.SETTING, TokenTable.EMPTY.with(founder).with(leaver).stored()));
  private final Tokens tokens = new Tokens(cluster, world.newLoop("host"));

  @Test
  void atACutOffServerOnlyATokenWithTheConfiguration() {
    cluster.hasLeader = false;
    cluster.hearsOthers = false;
    assertThat(repair(leaver, false).exceptionNow()).hasMessageContaining("--config");
    assertThat(repair(leaver, true)).isCompleted();
    assertThat(repair(founder, false).exceptionNow()).hasMessageContaining("--config");
  }

  @Test
  void whereMostServersAreHeardAnyAdminEvenWithNoLeader() {
    cluster.hasLeader = false;
    assertThat(repair(leaver, false)).isCompleted();
  }

  @Test
  void silentVotersCountThoughTheyAreNoLongerAmongTheMembers() {
    cluster.hasLeader = false;
    cluster.hasReplacedVoters = true;
    assertThat(repair(leaver, false).exceptionNow()).hasMessageContaining("--config");
  }

  private CompletableFuture<?> repair(Token token, boolean hasConfig) {
    Tokens.Pass pass = tokens.recognise("Bearer " + token.getSecret(), Runnable::run).resultNow();
    CompletableFuture<?> outcome = tokens.confirmForRepair(pass, hasConfig);
    assertThat(world.runUntil(outcome::isDone, 5_000)).isTrue();
    return outcome;
  }

  private static Token admin(String name) {
    return Token.newBuilder()
        .setName(name)
        .setRole(Role.ROLE_ADMIN)
        .setSecret(TokenTable.newSecret())
        .build();
  }
}
