package squall.server.host.security;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import squall.api.AdminGrpc;
import squall.api.FleetsGrpc;
import squall.api.JobsGrpc;
import squall.api.LeasesGrpc;
import squall.api.Role;
import squall.api.Token;

class TokenTableTest {
  private final Token admin = token("admin", Role.ROLE_ADMIN);
  private final TokenTable table = TokenTable.EMPTY.with(admin);

  @Test
  void onlyAHashIsStoredAndNotEvenThatIsListed() {
    TokenTable read = TokenTable.parse(table.stored());

    assertThat(table.stored().toStringUtf8()).doesNotContain(admin.getSecret());
    assertThat(read.find(TokenTable.hash(admin.getSecret()))).isEqualTo(read.list().getFirst());
    assertThat(read.list()).containsExactly(admin.toBuilder().clearSecret().build());
  }

  @Test
  void theLastAdminCannotBeRevoked() {
    assertThatThrownBy(() -> table.without("admin")).hasMessageContaining("last admin");
    assertThat(table.with(token("next", Role.ROLE_ADMIN)).without("admin").list()).hasSize(1);
  }

  @Test
  void aBadOrRepeatedTokenIsRefused() {
    assertThatThrownBy(() -> table.with(token("admin", Role.ROLE_USER)))
        .hasMessageContaining("exists");
    assertThatThrownBy(() -> table.with(token("a\nb", Role.ROLE_USER)))
        .hasMessageContaining("name");
    assertThatThrownBy(() -> table.with(token("x", Role.ROLE_UNSPECIFIED)))
        .hasMessageContaining("role");
    assertThatThrownBy(() -> table.without("nobody")).hasMessageContaining("no token named");
  }

  @Test
  void aWorkerMayOnlyWorkAndReadWhatItNeeds() {
    assertThat(methodsOf(Role.ROLE_WORKER))
        .containsExactlyInAnyOrder(
            "Acquire",
            "Renew",
            "SaveCheckpoint",
            "Owe",
            "Complete",
            "Release",
            "Work",
            "GetJob",
            "GetJobs",
            "GetFiles",
            "GetFleet",
            "Fit");
  }

  @Test
  void aReaderChangesNothingAndAUserOnlyJobsAndTheFleet() {
    assertThat(methodsOf(Role.ROLE_READ_ONLY))
        .allMatch(name -> name.matches("(Get|List).*|Explain|Count|Follow|Failures|Preview|Fit"))
        .doesNotContain("ListTokens");
    assertThat(methodsOf(Role.ROLE_USER))
        .filteredOn(name -> !methodsOf(Role.ROLE_READ_ONLY).contains(name))
        .containsExactlyInAnyOrder(
            "Submit",
            "CancelJob",
            "Exec",
            "OpenFile",
            "ReadVisit",
            "WriteVisit",
            "CheckScripts",
            "StageRows",
            "SubmitSweep",
            "Rerun",
            "Act",
            "SetFleet",
            "Retire",
            "Announce",
            "SetQueue",
            "SetPool",
            "SetTeam",
            "RemoveTeam");
  }

  @Test
  void anAutoscalerMayReadAndRetireMachines() {
    assertThat(methodsOf(Role.ROLE_AUTOSCALER))
        .containsAll(methodsOf(Role.ROLE_READ_ONLY))
        .filteredOn(name -> !methodsOf(Role.ROLE_READ_ONLY).contains(name))
        .containsExactlyInAnyOrder("Retire", "Announce");
  }

  private static List<String> methodsOf(Role role) {
    return Stream.of(
            JobsGrpc.getServiceDescriptor(),
            LeasesGrpc.getServiceDescriptor(),
            FleetsGrpc.getServiceDescriptor(),
            AdminGrpc.getServiceDescriptor())
        .flatMap(service -> service.getMethods().stream())
        .map(Access::of)
        .filter(access -> access.roles().contains(role))
        .map(Access::action)
        .toList();
  }

  private static Token token(String name, Role role) {
    return Token.newBuilder().setName(name).setRole(role).setSecret(TokenTable.newSecret()).build();
  }
}
