package squall.server.host.security;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import squall.api.Grant;
import squall.api.ListTokensReply;
import squall.api.Provider;
import squall.api.Role;
import squall.api.Token;

class LoginsTest {
  private static final Provider PROVIDER =
      Provider.newBuilder().setIssuer("issuer").setClientId("squall").build();
  private static final Grant DEVS =
      Grant.newBuilder().setGroup("devs").setRole(Role.ROLE_USER).build();

  private final Token admin = token("admin", Role.ROLE_ADMIN).build();
  private final TokenTable granted =
      SsoEdits.grant(SsoEdits.set(TokenTable.EMPTY.with(admin), PROVIDER), "", DEVS);

  private static Token.Builder token(String name, Role role) {
    return Token.newBuilder().setName(name).setRole(role).setSecret(TokenTable.newSecret());
  }

  private static Logins.Wanted login(String name) {
    return new Logins.Wanted(
        new Identity(PROVIDER, name, name, List.of("devs")), TokenTable.newSecret());
  }

  private static TokenTable with(TokenTable table, Logins.Wanted login, long nowMs) {
    return Logins.with(table, List.of(login), nowMs, nowMs);
  }

  @Test
  void aLoginLastsTwelveHoursAndThenMakesWayForTheNext() {
    Logins.Wanted first = login("dev");
    Token named = token("ci", Role.ROLE_USER).setExpiresMs(1).build();
    TokenTable table = with(granted.with(named), first, 0);

    assertThat(with(table, login("other"), 43_199_999).opensWith(first.secret())).isNotNull();
    assertThat(with(table, login("other"), 43_200_000).opensWith(first.secret())).isNull();
    assertThat(with(table, login("other"), 43_200_000).opensWith(named.getSecret())).isNotNull();
  }

  @Test
  void aJobThatSignsInWithoutEndCostsNobodyElseTheirLoginOrTheRoomForAToken() {
    Logins.Wanted person = login("dev");
    List<Logins.Wanted> flood = Stream.generate(() -> login("job")).limit(4_000).toList();

    TokenTable table = Logins.with(with(granted, person, 0), flood, 1, 1);

    assertThat(table.stored().size()).isLessThan(400 << 10);
    assertThat(table.opensWith(person.secret())).isNotNull();
    assertThat(table.opensWith(flood.getFirst().secret())).isNull();
    assertThat(table.opensWith(flood.getLast().secret())).isNotNull();
    assertThat(table.with(token("more", Role.ROLE_USER).build()).list()).hasSizeGreaterThan(2_500);
  }

  @Test
  void aLoginThatWasCheckedBeforeItsProviderOrGrantWentGetsNoToken() {
    Provider other = PROVIDER.toBuilder().setIssuer("other").build();

    for (TokenTable changed :
        List.of(SsoEdits.set(granted, other), SsoEdits.revoke(granted, "", "devs"))) {
      assertThat(with(changed, login("dev"), 0).list()).hasSize(1);
    }
  }

  @Test
  void onlyARealChangeEndsLogins() {
    TokenTable table = with(granted, login("dev"), 0);

    assertThat(SsoEdits.grant(SsoEdits.set(table, PROVIDER), "", DEVS).list()).hasSize(2);
    assertThat(SsoEdits.grant(table, "", DEVS.toBuilder().setMaxPriority(0).build()).list())
        .hasSize(1);
    assertThat(SsoEdits.set(table, PROVIDER.toBuilder().setClientId("next").build()).list())
        .hasSize(1);
  }

  @Test
  void revokingAPersonEndsAllTheirLoginsAndALogoutEndsNoOtherKindOfToken() {
    Logins.Wanted one = login("dev");
    TokenTable table = with(with(granted, one, 0), login("dev"), 0);

    assertThat(table.without(one.who().name()).list()).hasSize(1);
    assertThat(Logins.without(table, one.secret()).list()).hasSize(2);
    assertThat(Logins.without(table, admin.getSecret()).list()).hasSize(3);
  }

  @Test
  void theTableOfAnEarlierReleaseOpens() {
    Token hashed = admin.toBuilder().setSecret(TokenTable.hash(admin.getSecret())).build();
    var stored = ListTokensReply.newBuilder().addTokens(hashed).build().toByteString();

    assertThat(TokenTable.parse(stored).opensWith(admin.getSecret())).isNotNull();
  }
}
