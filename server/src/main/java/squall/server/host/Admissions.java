package squall.server.host;

import com.google.common.hash.Hashing;
import com.google.protobuf.ByteString;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import squall.api.AddServerRequest;
import squall.api.JoinReply;
import squall.api.JoinRequest;
import squall.api.MemberQuestion;
import squall.api.Role;
import squall.api.Token;
import squall.platform.Loop;
import squall.replication.Answer;
import squall.replication.Applicant;
import squall.replication.Node;
import squall.replication.NodeConfig;
import squall.replication.Server;
import squall.server.call.Calls;
import squall.server.call.Refusal.Kind;
import squall.server.config.Addresses;
import squall.server.host.config.ClusterConfig;
import squall.server.host.config.ServerConfig;
import squall.server.host.security.Tokens;

/** Checks the servers that want to enter the cluster, and tells a spare what it must know. */
final class Admissions {
  private final Node node;
  private final Tokens tokens;
  private final Loop loop;
  private final ClusterConfig cluster;
  private final String trusted;

  /** {@code trusted} is this server's file of authorities, or empty without TLS. */
  Admissions(Node node, Tokens tokens, Loop loop, ClusterConfig cluster, String trusted) {
    this.node = node;
    this.tokens = tokens;
    this.loop = loop;
    this.cluster = cluster;
    this.trusted = trusted;
  }

  Server checked(AddServerRequest request) {
    if (!request.getMemberKey().isEmpty()) {
      checkKey(request.getMemberKey());
    }
    return checked(
        new Server(
            request.getName(), request.getUrl(), request.getPeerAddress(), request.getZone()));
  }

  /** Its name comes from its key and address, so that a repeat has the same. */
  Server checked(JoinRequest request) {
    checkKey(request.getMemberKey());
    if (request.getPeerProtocol() != ServerConfig.PEER_PROTOCOL) {
      throw Kind.INVALID.because(
          "This spare could not talk to the cluster's servers, whose peer protocol is %d. Start it with their release."
              .formatted(ServerConfig.PEER_PROTOCOL));
    }
    String hash =
        Hashing.sha256()
            .hashString(request.getMemberKey() + request.getPeerAddress(), StandardCharsets.UTF_8)
            .toString();
    Server spare =
        checked(
            new Server(
                "s" + hash.substring(0, 7),
                request.getUrl(),
                request.getPeerAddress(),
                request.getZone()));
    if (Addresses.isLocal(spare) && cluster.servers().stream().noneMatch(Addresses::isLocal)) {
      throw Kind.INVALID.because(
          "The other servers could not reach %s. Give --listen an address that they can."
              .formatted(spare.peerAddress()));
    }
    return spare;
  }

  /** An admin's token may add any server, so it needs no vacancy. Call it on the loop. */
  CompletableFuture<JoinReply> admit(Tokens.Pass pass, Server spare, JoinRequest request) {
    Token token = pass.token();
    int size = token.getRole() == Role.ROLE_ADMIN ? NodeConfig.MAX_SERVERS : token.getMaxServers();
    return tokens
        .confirm(pass)
        .thenCompose(
            table -> {
              ByteString sealed = table.sealedAuthority(pass);
              if (cluster.tls() && sealed.isEmpty() && !request.getHasCertificate()) {
                throw Kind.INVALID.because(
                    "This token cannot give a server its certificate. Make one with `squall token"
                        + " create NAME --role join --dir D`, or with your own authority set"
                        + " tls_certificate and tls_key.");
              }
              Applicant asking =
                  new Applicant(
                      spare, request.getMemberKey(), proof(pass, request), request.getRoomBytes());
              return change(done -> node.admitSpare(asking, size, loop, done))
                  .thenApply(_ -> welcome(spare).setSealedAuthority(sealed).build());
            });
  }

  JoinReply answer(MemberQuestion member) {
    return JoinReply.newBuilder()
        .setSuperseded(
            member.getClusterId().equals(cluster.id())
                && node.superseded(member.getName(), member.getVersion()))
        .build();
  }

  /** The answer holds the cluster's secrets, so only the same token and `key` make a repeat. */
  private static String proof(Tokens.Pass pass, JoinRequest request) {
    String key = request.getKey().isEmpty() ? UUID.randomUUID().toString() : request.getKey();
    return Hashing.sha256().hashString(pass.hash() + key, StandardCharsets.UTF_8).toString();
  }

  /** Makes a change of the servers, and turns any answer but a value into a refusal. */
  static CompletableFuture<Answer> change(Consumer<Consumer<Answer>> change) {
    return Calls.ask(change)
        .thenApply(
            answer ->
                switch (answer) {
                  case Answer.Value _ -> answer;
                  case Answer.Refused(String reason) -> throw Kind.CONFLICT.because(reason);
                  case Answer.Unknown(String reason) -> throw Kind.UNAVAILABLE.because(reason);
                });
  }

  private JoinReply.Builder welcome(Server spare) {
    Server listed =
        node.listed().stream()
            .filter(server -> server.peerAddress().equals(spare.peerAddress()))
            .filter(server -> server.url().equals(spare.url()))
            .findFirst()
            .orElseThrow(
                () -> Kind.UNAVAILABLE.because("This server's list is behind. Try again."));
    List<String> reachable =
        node.members().stream().filter(it -> it.reachable()).map(it -> it.name()).toList();
    List<Server> seeds =
        node.listed().stream()
            .filter(server -> server.equals(listed) || reachable.contains(server.name()))
            .toList();
    return JoinReply.newBuilder()
        .setName(listed.name())
        .setConfig(cluster.withServers(seeds).toToml())
        .setTrusted(trusted);
  }

  private Server checked(Server server) {
    try {
      if (Addresses.usesTls(Addresses.checked(server)) != cluster.tls()) {
        throw Kind.INVALID.because(
            "This cluster's URLs begin with " + (cluster.tls() ? "https." : "http."));
      }
      return server;
    } catch (IllegalArgumentException e) {
      throw Kind.INVALID.because(String.valueOf(e.getMessage()));
    }
  }

  private static void checkKey(String key) {
    if (!key.matches("[\\w-]{43}")) {
      throw Kind.INVALID.because("A `memberKey` is a SHA-256 in URL-safe Base64, with no padding.");
    }
  }
}
