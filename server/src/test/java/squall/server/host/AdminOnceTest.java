package squall.server.host;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.Message;
import io.grpc.Status;
import java.io.IOException;
import java.util.List;
import java.util.Objects;
import org.junit.jupiter.api.Test;
import squall.api.AddServerRequest;
import squall.api.ClusterStatus;
import squall.api.ClusterStatusRequest;
import squall.api.Done;
import squall.api.ListTokensReply;
import squall.api.ListTokensRequest;
import squall.api.RemoveServerRequest;
import squall.api.RevokeTokenRequest;
import squall.api.Role;
import squall.api.Secrets;
import squall.api.SetHomeRegionRequest;
import squall.api.Token;

/** A repeat of an admin's call gets the first answer, and undoes nothing that came after it. */
class AdminOnceTest {
  private final WholeServer server = new WholeServer(1);

  AdminOnceTest() throws IOException {
    server.call("CreateToken", token("admin").clearSecret(), Token.class);
  }

  private static Token.Builder token(String name) {
    return Token.newBuilder().setName(name).setRole(Role.ROLE_ADMIN).setSecret(Secrets.draw());
  }

  private List<String> names() {
    return server
        .call("ListTokens", ListTokensRequest.newBuilder(), ListTokensReply.class)
        .getTokensList()
        .stream()
        .map(Token::getName)
        .toList();
  }

  private Status.Code codeOf(String method, Message.Builder request) {
    return Objects.requireNonNull(server.send(method, List.of(request.build()), 60_000).status)
        .getCode();
  }

  @Test
  void aRepeatOfCreateGetsTheSameTokenAndAnotherCallerIsRefused() {
    Token.Builder ci = token("ci");
    Token made = server.call("CreateToken", ci, Token.class);

    assertThat(made.getSecret()).isEqualTo(ci.getSecret());
    assertThat(server.call("CreateToken", ci, Token.class)).isEqualTo(made);
    assertThat(codeOf("CreateToken", token("ci"))).isEqualTo(Status.Code.FAILED_PRECONDITION);
    assertThat(codeOf("CreateToken", ci.setName("twin")))
        .isEqualTo(Status.Code.FAILED_PRECONDITION);
    assertThat(codeOf("CreateToken", ci.setSecret("hunter2")))
        .isEqualTo(Status.Code.INVALID_ARGUMENT);
    assertThat(names()).containsExactly("tester", "admin", "ci");
  }

  @Test
  void aHomeRegionMustHaveAServerAndALateCopyUndoesNoLaterChange() {
    var home = SetHomeRegionRequest.newBuilder().setRegion("eu").setKey("first");
    assertThat(codeOf("SetHomeRegion", home)).isEqualTo(Status.Code.INVALID_ARGUMENT);
    var add = AddServerRequest.newBuilder().setName("b").setUrl("http://b:2").setPeerAddress("b:1");
    for (String malformed : List.of("/a", "eu/", "eu/a/b")) {
      assertThat(codeOf("AddServer", add.setZone(malformed)))
          .isEqualTo(Status.Code.INVALID_ARGUMENT);
    }
    server.call("AddServer", add.setZone("eu/a"), Done.class);

    server.call("SetHomeRegion", home, Done.class);
    assertThat(homeRegion()).isEqualTo("eu");
    server.call("SetHomeRegion", SetHomeRegionRequest.newBuilder().setKey("second"), Done.class);
    server.call("SetHomeRegion", home, Done.class);

    assertThat(homeRegion()).isEmpty();
  }

  private String homeRegion() {
    return server
        .call("GetCluster", ClusterStatusRequest.newBuilder(), ClusterStatus.class)
        .getHomeRegion();
  }

  @Test
  void aLateCopyOfCreateBringsNoRevokedTokenBack() {
    Token.Builder ci = token("ci");
    server.call("CreateToken", ci, Token.class);
    server.call("RevokeToken", RevokeTokenRequest.newBuilder().setName("ci"), Done.class);

    assertThat(codeOf("CreateToken", ci)).isEqualTo(Status.Code.FAILED_PRECONDITION);
    assertThat(names()).containsExactly("tester", "admin");
  }

  @Test
  void aTokenThatWasRevokedSinceItWasLetInMakesAndRevokesNone() {
    server.call("CreateToken", token("ci"), Token.class);
    server.call("RevokeToken", RevokeTokenRequest.newBuilder().setName("tester"), Done.class);

    assertThat(codeOf("CreateToken", token("back"))).isEqualTo(Status.Code.UNAUTHENTICATED);
    assertThat(codeOf("RevokeToken", RevokeTokenRequest.newBuilder().setName("ci")))
        .isEqualTo(Status.Code.UNAUTHENTICATED);
    assertThat(names()).containsExactly("admin", "ci");
  }

  @Test
  void aTokenThatWasRevokedSinceItWasLetInAddsAndRemovesNoServer() {
    server.call("RevokeToken", RevokeTokenRequest.newBuilder().setName("tester"), Done.class);
    var add = AddServerRequest.newBuilder().setName("b").setUrl("http://b:2").setPeerAddress("b:1");

    assertThat(codeOf("AddServer", add)).isEqualTo(Status.Code.UNAUTHENTICATED);
    assertThat(codeOf("RemoveServer", RemoveServerRequest.newBuilder().setName("a")))
        .isEqualTo(Status.Code.UNAUTHENTICATED);
    var status = server.call("GetCluster", ClusterStatusRequest.newBuilder(), ClusterStatus.class);
    assertThat(status.getServersCount()).isOne();
  }

  @Test
  void aLateCopyOfRevokeSucceedsAndSparesANewTokenOfThatName() {
    server.call("CreateToken", token("ci"), Token.class);
    var revoke = RevokeTokenRequest.newBuilder().setName("ci").setKey("k");
    server.call("RevokeToken", revoke, Done.class);
    server.call("RevokeToken", revoke, Done.class);
    server.call("CreateToken", token("ci"), Token.class);
    server.call("RevokeToken", revoke, Done.class);

    assertThat(names()).contains("ci");
  }

  @Test
  void aRepeatOfAddServerGetsTheFirstAnswer() {
    var add = AddServerRequest.newBuilder().setName("b").setUrl("http://b:2").setPeerAddress("b:1");
    server.call("AddServer", add.setKey("k"), Done.class);

    assertThat(codeOf("AddServer", add)).isEqualTo(Status.Code.OK);
    assertThat(codeOf("AddServer", add.setKey("other"))).isEqualTo(Status.Code.FAILED_PRECONDITION);
  }
}
