package squall.cli.login;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static squall.cli.testing.TestCluster.eventually;

import com.nimbusds.jose.JWSAlgorithm;
import com.nimbusds.jose.JWSHeader;
import com.nimbusds.jose.crypto.MACSigner;
import com.nimbusds.jose.util.JSONObjectUtils;
import com.nimbusds.jwt.JWTClaimsSet;
import com.nimbusds.jwt.PlainJWT;
import com.nimbusds.jwt.SignedJWT;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import squall.api.JobSpec;
import squall.cli.testing.Launcher;
import squall.cli.testing.TestCluster;
import squall.client.ClusterFinder;
import squall.client.SquallClient;

/** Signing in to real servers, through a stand-in. tools/web/keycloak has a real provider. */
class SignInTest {
  private static final String SERVERS_TOO_BUSY = "Too many logins";

  @TempDir static Path clusterDir;

  @SuppressWarnings("NullAway.Init")
  private static TestCluster cluster;

  @TempDir Path home;
  @AutoClose private final StandInProvider provider = new StandInProvider();
  @AutoClose private final ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor();

  SignInTest() throws IOException {}

  @BeforeAll
  static void start() {
    cluster = TestCluster.start(clusterDir, "--workers", "0");
  }

  @AfterAll
  static void stop() {
    cluster.close();
  }

  @BeforeEach
  void setProvider() {
    set(provider.issuer()).ok();
    cluster.squall("sso", "grant", "devs", "--queue-prefix", "fw-").ok();
  }

  @AfterEach
  void removeProvider() {
    provider.awake.complete(true);
    cluster.squall("sso", "unset").ok();
    assertThat(cluster.squall("token", "list").ok()).doesNotContain("own-only");
  }

  private static Launcher.Result set(String issuer, String... more) {
    Stream<String> words = Stream.of("sso", "set", "--issuer", issuer, "--client", "squall");
    return cluster.squall(Stream.concat(words, Stream.of(more)).toArray(String[]::new));
  }

  private Map<String, String> variables(String person) {
    // A command that has run in this JVM may still save a position while its home is being deleted.
    Path state = Launcher.script().resolveSibling("state-of-" + person);
    return Map.of(
        "HOME", home.resolve(person).toString(),
        "XDG_STATE_HOME", state.toString(),
        "SQUALL_RETRY_FOR", "2m");
  }

  private Launcher.Result as(String person, String... words) {
    return Launcher.run(variables(person), words);
  }

  private Launcher.Result login(String person, JWTClaimsSet.Builder claims) {
    provider.atTheBrowser = claims;
    return as(person, "login", "--servers", cluster.server(0).url());
  }

  private Launcher.Result exchange(String person, JWTClaimsSet.Builder claims) throws IOException {
    Path file = Files.writeString(home.resolve(person + ".jwt"), provider.sign(claims) + "\n");
    return as(person, "login", "--servers", cluster.server(1).url(), "--id-token-file", "" + file);
  }

  private String submit(String person, String queue) {
    return as(person, "submit", "--queue", queue, "--array", "1-2", "--", "true").ok();
  }

  private String token(String person) {
    return new ClusterFinder(variables(person)).settings().token().secret();
  }

  private static HttpResponse<String> post(int server, String idToken) throws Exception {
    return cluster.post(server, "", "/v1/login", "{\"idToken\": \"" + idToken + "\"}");
  }

  private static boolean works(int server, String token) throws Exception {
    return cluster.get(server, token, "/v1/queues").statusCode() != 401;
  }

  @Test
  void aPersonSignsInSubmitsAndIsRefusedATeammatesSweep() throws Exception {
    provider.errors.add("authorization_pending");
    Launcher.Result login = login("dev1", provider.person("dev1", "devs", "canteen"));
    login("dev2", provider.person("dev2", "devs")).ok();
    String sweep = submit("dev1", "fw-a");

    assertThat(login.err()).contains("ABCD", "Signed in as dev1:", "the rights of devs.");
    assertThat(as("dev2", "cancel", sweep).err()).contains("only on what it submitted", "'dev1:");
    assertThat(as("dev2", "cancel", "--queue", "fw-a").ok()).contains("0 jobs");
    assertThat(as("dev1", "cancel", sweep).ok()).contains("2 jobs");
    assertThat(as("dev1", "sso", "grant", "devs").err()).contains("needs admin");
    try (Stream<Path> files = Files.list(home.resolve("dev1/.squall/logins"))) {
      Path file = files.filter(it -> it.toString().endsWith(".json")).findAny().orElseThrow();
      assertThat(PosixFilePermissions.toString(Files.getPosixFilePermissions(file)))
          .isEqualTo("rw-------");
    }

    String token = token("dev1");
    as("dev1", "logout").ok();
    eventually(() -> !works(2, token));
    assertThat(as("dev1", "fleet").err()).contains("No servers are named");
  }

  @Test
  void aLoginIsUsedForItsOwnServersOnlyAndThereBeforeALocalAdminsToken() throws IOException {
    exchange("dev", provider.person("dev", "devs")).ok();

    assertThat(as("dev", "token", "list", "--cluster", "" + clusterDir).err()).contains("'dev:");
    assertThat(as("dev", "fleet", "--servers", provider.issuer()).err()).contains("No token");
    assertThatThrownBy(
            () ->
                new ClusterFinder(variables("dev"), cluster.server(1).url(), null, null, null)
                    .workerSettings())
        .hasMessageContaining("No token");
  }

  @Test
  void noClaimThatAPersonCanEditAndNoTokensNameMakesTwoOwnersOne() throws IOException {
    String said = exchange("dev", provider.person("dev", "devs")).err();
    String name = said.replaceAll("(?s).*as (dev:\\w+),.*", "$1");
    String sweep = submit("dev", "fw-b");

    for (String label : List.of("dev", name, name.substring(3))) {
      exchange("other", provider.person("other", "devs").claim("preferred_username", label)).ok();
      assertThat(as("other", "cancel", sweep).err()).contains("submitted this");
    }
    assertThat(cluster.squall("token", "create", name).err()).contains("A token's name is");
    exchange("dev", provider.person("dev", "devs").claim("preferred_username", "renamed")).ok();
    assertThat(as("dev", "cancel", sweep).ok()).contains("2 jobs");
  }

  @Test
  void anIdentityTokenIsRefusedUnlessAllOfItHolds() throws Exception {
    long now = Instant.now().getEpochSecond();
    SignedJWT shared =
        new SignedJWT(new JWSHeader(JWSAlgorithm.HS256), provider.person("dev", "devs").build());
    shared.sign(new MACSigner(provider.key.toPublicJWK().toJSONString()));
    List<String> refused =
        List.of(
            provider.sign(provider.person("dev", "devs").issuer(provider.issuer() + "/other")),
            provider.sign(provider.person("dev", "devs").audience("other")),
            provider.sign(provider.person("dev", "devs").audience(List.of("squall", "other"))),
            provider.sign(provider.person("dev", "devs").claim("exp", now - 3_600)),
            provider.sign(provider.person("dev", "devs").claim("exp", null)),
            provider.sign(provider.person("dev", "devs").claim("nbf", now + 3_600)),
            provider.sign(provider.person("dev", "devs").subject("")),
            provider.sign(provider.person("dev", "devs"), StandInProvider.newKey()),
            new PlainJWT(provider.person("dev", "devs").build()).serialize(),
            shared.serialize(),
            "a.b.c",
            "bnVsbA.e30.e30",
            "");

    for (String idToken : refused) {
      assertThat(post(0, idToken).body()).as(idToken).contains("UNAUTHENTICATED", "was refused");
    }
    assertThat(post(0, provider.sign(provider.person("dev", "canteen"))).body())
        .contains("PERMISSION_DENIED", "lists [canteen]");
    assertThat(post(0, "x".repeat(20_000)).statusCode()).isEqualTo(413);
    for (String body : List.of("", "{", "{}", "{\"ticket\": \"?\"}", "{\"other\": 1}")) {
      assertThat(cluster.post(0, "", "/v1/login", body).statusCode()).as(body).isEqualTo(400);
    }
    assertThat(cluster.squall("token", "list").ok()).doesNotContain("dev:");
  }

  /** See journal/bugs/long-identity-token.md. */
  @Test
  @Tag("known-issue")
  void theRefusalOfATokenThatIsTooLongNamesTheCause() throws Exception {
    String refusal = post(0, "x".repeat(12_000)).body();

    assertThatThrownBy(
            () -> assertThat(refusal).as("the refusal").doesNotContain("There is no call"))
        .hasMessageContaining("the refusal");
  }

  @Test
  void aRevokedLoginDoesNotComeBackByAnEarlierIdentityToken() throws Exception {
    String said = exchange("left", provider.person("left", "devs")).err();
    String token = token("left");
    String others = provider.sign(provider.person("stays", "devs"));

    cluster.squall("token", "revoke", said.replaceAll("(?s).*as (left:\\w+),.*", "$1")).ok();

    eventually(() -> !works(0, token) && !works(1, token) && !works(2, token));
    assertThat(as("left", "fleet").err()).contains("before an admin revoked");
    assertThat(post(0, others).statusCode()).isEqualTo(200);
    eventually(() -> post(0, provider.sign(provider.person("left", "devs"))).statusCode() == 200);
  }

  @Test
  void aChangeOfKeysIsFollowed() throws Exception {
    String old = provider.sign(provider.person("dev", "devs"));
    assertThat(post(0, old).statusCode()).isEqualTo(200);

    provider.key = StandInProvider.newKey();

    String next = provider.sign(provider.person("dev", "devs"));
    eventually(() -> post(0, next).statusCode() == 200);
    eventually(() -> post(0, old).statusCode() == 401);
  }

  @Test
  void eachOfSeveralGrantsHoldsInItsOwnQueues() throws IOException {
    cluster.squall("sso", "grant", "labs", "--queue-prefix", "lab-", "--any-job").ok();
    cluster.squall("sso", "grant", "staff", "--role", "read-only").ok();
    exchange("dev", provider.person("dev", "devs", "labs", "staff")).ok();
    exchange("guest", provider.person("guest", "staff")).ok();
    String inLab = cluster.squall("submit", "--queue", "lab-a", "--", "true").ok();
    String inFw = cluster.squall("submit", "--queue", "fw-c", "--", "true").ok();

    submit("dev", "fw-c");
    submit("dev", "lab-a");
    as("dev", "cancel", inLab).ok();
    assertThat(as("dev", "cancel", inFw).err()).contains("submitted this");
    assertThat(as("dev", "submit", "--", "true").err()).contains("'fw-' or 'lab-'");
    assertThat(as("guest", "cancel", inFw).err()).contains("role read-only");
  }

  @Test
  void revokingAGrantEndsItsTokensAndTheirJobsStay() throws Exception {
    cluster.squall("sso", "grant", "leads", "--may", "waive").ok();
    login("dev", provider.person("dev", "devs")).ok();
    exchange("lead", provider.person("lead", "leads")).ok();
    String sweep = submit("dev", "fw-d");
    String token = token("dev");

    cluster.squall("sso", "revoke", "devs").ok();

    eventually(() -> !works(0, token) && !works(1, token) && !works(2, token));
    assertThat(as("dev", "fleet").err()).contains("cannot be renewed", "no group that has a grant");
    assertThat(works(0, token("lead"))).isTrue();
    assertThat(as("lead", "status", sweep, "--json").ok()).contains("\"queued\":2");
  }

  @Test
  void aWaitOutlivesItsTokenAndAnOutageOfTheProviderAndOldTokensGo() throws Exception {
    cluster.squall("sso", "grant", "devs", "--expires", "3s").ok();
    login("dev", provider.person("dev", "devs")).ok();
    String sweep = submit("dev", "fw-e");
    Future<Launcher.Result> wait = threads.submit(() -> as("dev", "wait", sweep));
    eventually(() -> provider.renewals.get() >= 2 || wait.isDone());

    provider.down = true;
    int asked = provider.requests.get();
    eventually(() -> provider.requests.get() >= asked + 2 || wait.isDone());
    provider.down = false;
    cluster.squall("cancel", sweep).ok();

    assertThat(wait.get().exitCode()).as(wait.get().err()).isEqualTo(1);
    assertThat(cluster.squall("token", "list").ok().lines().filter(it -> it.startsWith("dev:")))
        .hasSize(1);
  }

  @Test
  void aLoginIsRenewedAndEndedAtAListedServerOnceTheNamedOneIsGone() throws Exception {
    login("dev", provider.person("dev", "devs")).ok();
    String token = token("dev");
    cluster.squall("sso", "grant", "devs", "--max-priority", "0").ok();
    eventually(() -> !works(0, token) && !works(1, token) && !works(2, token));
    try (Stream<Path> files = Files.list(home.resolve("dev/.squall/logins"));
        Socket refuses = new Socket()) {
      refuses.bind(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0));
      Path file = files.filter(it -> it.toString().endsWith(".json")).findFirst().orElseThrow();
      String gone = "$1:" + refuses.getLocalPort();
      Files.writeString(
          file, Files.readString(file).replaceAll("(\"named\"[^/]+//[^:]+):\\d+", gone));

      submit("dev", "fw-gone");
      as("dev", "logout").ok();
    }
  }

  @Test
  void aCallOutlastsManyFailedRenewals() throws Exception {
    login("dev", provider.person("dev", "devs")).ok();
    String token = token("dev");
    cluster.squall("sso", "grant", "devs", "--max-priority", "0").ok();
    eventually(() -> !works(0, token));
    provider.down = true;
    int asked = provider.requests.get();

    Future<String> sweep = threads.submit(() -> submit("dev", "fw-down"));
    eventually(() -> provider.requests.get() >= asked + 10 || sweep.isDone());
    provider.down = false;

    assertThat(sweep.get()).isNotEmpty();
  }

  @Test
  @Tag("known-issue")
  void aLogoutEndsATokenThatACopyOfTheLoginHasRenewed() throws Exception {
    login("dev", provider.person("dev", "devs")).ok();
    String ticket;
    try (Stream<Path> files = Files.list(home.resolve("dev/.squall/logins"))) {
      Path file = files.filter(it -> it.toString().endsWith(".json")).findFirst().orElseThrow();
      ticket = JSONObjectUtils.getString(JSONObjectUtils.parse(Files.readString(file)), "ticket");
    }
    String reply = cluster.post(0, "", "/v1/login", "{\"ticket\": \"" + ticket + "\"}").body();
    String copy = JSONObjectUtils.getString(JSONObjectUtils.parse(reply), "token");
    assertThat(copy).isNotEmpty();

    as("dev", "logout").ok();

    boolean works = works(0, copy);
    assertThatThrownBy(() -> assertThat(works).as("the copy works").isFalse())
        .hasMessageContaining("the copy works");
  }

  @Test
  @Tag("known-issue")
  void aBrowserAsksForNoScopeThatOnlyOtherClientsHave() throws Exception {
    try (StandInProvider realm = new StandInProvider()) {
      realm.published.put("scopes_supported", List.of("openid", "groups"));
      realm.published.put("authorization_endpoint", realm.issuer() + "/page");
      set(realm.issuer()).ok();
      String back = "{\"redirectUri\": \"" + cluster.server(0).url() + "/\"}";

      String reply = cluster.post(0, "", "/v1/login/begin", back).body();

      assertThat(reply).contains("openid");
      assertThatThrownBy(() -> assertThat(reply).as("its scopes").doesNotContain("groups"))
          .hasMessageContaining("its scopes");
    }
  }

  @Test
  void programsShareOneRenewalHoweverManyCallsAreRefused() throws Exception {
    login("dev", provider.person("dev", "devs")).ok();
    String token = token("dev");
    JobSpec job = JobSpec.newBuilder().addCommand("true").setQueue("fw-f").build();
    ClusterFinder finder = new ClusterFinder(variables("dev"));
    try (SquallClient one = SquallClient.connect(finder.settings());
        SquallClient other = SquallClient.connect(finder.settings())) {
      one.submit(job);
      cluster.squall("sso", "grant", "devs", "--max-priority", "0").ok();
      eventually(() -> !works(0, token));

      List<Future<String>> ids = new ArrayList<>();
      for (int i = 0; i < 50; i++) {
        SquallClient client = i % 2 == 0 ? one : other;
        ids.add(threads.submit(() -> client.submit(job)));
      }
      for (Future<String> id : ids) {
        assertThat(one.job(id.get()).getSubmittedBy()).startsWith("dev:");
      }
    }

    assertThat(provider.renewals).hasValue(1);
    assertThat(as("dev", "cancel", "--queue", "fw-f").ok()).contains("51 jobs");
  }

  @Test
  void aRushOfLoginsAtAllServersLosesNone() throws Exception {
    List<Future<HttpResponse<String>>> replies = new ArrayList<>();
    for (int i = 0; i < 90; i++) {
      String idToken = provider.sign(provider.person("dev" + i, "devs"));
      int server = i % 3;
      replies.add(threads.submit(() -> post(server, idToken)));
    }

    for (Future<HttpResponse<String>> reply : replies) {
      String token = JSONObjectUtils.getString(JSONObjectUtils.parse(reply.get().body()), "token");
      assertThat(token).as(reply.get().body()).isNotEmpty();
      assertThat(works(0, token)).isTrue();
    }
  }

  @Test
  void aSilentProviderHoldsUpNothingButLogins() throws Exception {
    exchange("dev", provider.person("dev", "devs")).ok();
    provider.awake = new CompletableFuture<>();
    int asked = provider.requests.get();
    List<Future<String>> replies = new ArrayList<>();
    eventually(
        () -> {
          int arrived = provider.requests.get() - asked;
          while (replies.size() < arrived + 20) {
            replies.add(threads.submit(() -> cluster.post(1, "", "/v1/login/begin", "{}").body()));
          }
          return replies.stream()
              .anyMatch(it -> it.isDone() && it.resultNow().contains(SERVERS_TOO_BUSY));
        });

    assertThat(as("dev", "cancel", submit("dev", "fw-g")).ok()).contains("2 jobs");
    cluster.squall("token", "create", "meanwhile", "--role", "read-only").ok();
    provider.awake.complete(true);
    for (Future<String> reply : replies) {
      assertThat(reply.get()).containsAnyOf("ABCD", SERVERS_TOO_BUSY, "cannot use the provider");
    }
  }

  @Test
  void aRefusalAtTheProviderIsPassedOn() {
    provider.errors.add("access_denied");

    assertThat(login("dev", provider.person("dev", "devs")).err()).contains("access_denied");
    assertThat(home.resolve("dev/.squall/logins")).doesNotExist();
  }

  @Test
  void theGroupsOfOneProviderGetNothingThatWasGrantedToAnothers() throws IOException {
    try (StandInProvider ci = new StandInProvider()) {
      set(ci.issuer(), "--provider", "ci", "--groups-claim", "project").ok();
      cluster.squall("sso", "grant", "fw/nightly", "--provider", "ci").ok();
      Path file = home.resolve("job.jwt");
      String[] login = {
        "login", "--servers", cluster.server(0).url(), "--id-token-file", "" + file
      };
      exchange("dev", provider.person("dev", "devs")).ok();

      Files.writeString(file, ci.sign(ci.person("dev", "devs").claim("project", "devs")));
      assertThat(as("job", login).err()).contains("no group that has a grant");
      Files.writeString(file, ci.sign(ci.person("dev").claim("project", "fw/nightly")));
      as("job", login).ok();

      assertThat(as("job", "cancel", submit("dev", "fw-h")).err()).contains("submitted this");
      assertThat(cluster.squall("sso").ok()).contains("Provider ci", "fw/nightly", "People", "12h");
    } finally {
      cluster.squall("sso", "unset", "--provider", "ci").ok();
    }
  }

  @Test
  void badSettingsAreRefusedAndChangeNothing() throws IOException {
    String before = cluster.squall("sso").ok();

    assertThat(set("ftp://127.0.0.1").err()).contains("need https://");
    assertThat(set(provider.issuer() + "?x").err()).contains("is no URL");
    assertThat(set(provider.issuer() + "/other").err()).contains("Nothing was set");
    assertThat(set(provider.issuer(), "--provider", "twin").err()).contains("told apart");
    Path notPem = Files.writeString(home.resolve("ca.pem"), "text");
    assertThat(set(provider.issuer(), "--issuer-ca-file", "" + notPem).err()).contains("PEM");
    provider.published.put("issuer", provider.issuer() + "/");
    assertThat(set(provider.issuer()).err()).contains("issuer", "Nothing was set");
    assertThat(cluster.squall("sso", "grant", "g", "--role", "worker").err()).contains("roles");
    assertThat(cluster.squall("sso", "grant", "g", "--expires", "13h").err()).contains("12h");
    assertThat(cluster.squall("sso", "revoke", "g").err()).contains("has no grant");

    assertThat(cluster.squall("sso").ok()).isEqualTo(before);
  }
}
