package squall.server.host.config;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.math.BigInteger;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.PosixFilePermissions;
import java.security.cert.CertPath;
import java.security.cert.CertPathValidator;
import java.security.cert.CertPathValidatorException;
import java.security.cert.CertificateFactory;
import java.security.cert.PKIXParameters;
import java.security.cert.PKIXReason;
import java.security.cert.TrustAnchor;
import java.security.cert.X509Certificate;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.Date;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import javax.security.auth.x500.X500Principal;
import org.bouncycastle.asn1.x509.BasicConstraints;
import org.bouncycastle.asn1.x509.Extension;
import org.bouncycastle.cert.X509CertificateHolder;
import org.bouncycastle.cert.jcajce.JcaX509CertificateConverter;
import org.bouncycastle.cert.jcajce.JcaX509v3CertificateBuilder;
import org.bouncycastle.operator.jcajce.JcaContentSignerBuilder;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import squall.platform.real.PeerSettings;
import squall.platform.real.PemReader;
import squall.replication.Server;
import squall.server.config.Addresses;
import squall.server.host.security.Authority;
import squall.server.host.security.Pem;
import squall.server.host.security.TlsFiles;

class ConfigTest {
  private final Path parent;

  ConfigTest(@TempDir Path parent) {
    this.parent = parent;
  }

  @Test
  void aServerReadsWhatInitWrote() throws IOException {
    ClusterFolder folder = found("one", true, "a=a.example.com:7400@east", "b=[fd00::2]:7400");
    ServerConfig config = read(folder, Map.of(), Map.of());

    assertThat(config.cluster()).isEqualTo(folder.config());
    assertThat(config.self())
        .isEqualTo(new Server("a", "https://a.example.com:7400", "a.example.com:7401", "east"));
    assertThat(config.peerListen()).hasToString("0.0.0.0:7401");
    assertThat(config.data()).isEqualTo(folder.data("a"));
    assertThat(config.openMetrics()).isFalse();
    assertThat(TlsFiles.load(Objects.requireNonNull(config.tls())).chain()).hasSize(2);
    assertThat(Files.readString(folder.workerToken())).matches("sq_[\\w-]{43}\\.[\\w-]{43}\n");
    assertThat(config.toString()).doesNotContain(config.cluster().secret());
  }

  @Test
  void onlyTheOwnerCanReadSecrets() throws IOException {
    ClusterFolder folder = found("one", true, "a=127.0.0.1:7400");

    assertThat(List.of("cluster.toml", "ca.key", "admin.token", "a/server.toml", "a/server.key"))
        .allSatisfy(
            name ->
                assertThat(Files.getPosixFilePermissions(folder.root().resolve(name)))
                    .isEqualTo(PosixFilePermissions.fromString("rw-------")));
  }

  @Test
  void aFolderIsFoundedOnce() throws IOException {
    found("one", false, "a=127.0.0.1:7400");

    assertThatThrownBy(() -> found("one", false, "b=127.0.0.1:7500"))
        .hasMessageContaining("already");
  }

  @Test
  void theVariablesOfAKubernetesServiceAreNoSettings() throws IOException {
    Map<String, String> links =
        Map.of(
            "SQUALL_SERVER_SERVICE_HOST", "10.0.0.1",
            "SQUALL_SERVER_A_SERVICE_PORT", "7400",
            "SQUALL_SERVER_SERVICE_PORT_API", "7400",
            "SQUALL_SERVER_PORT", "tcp://10.0.0.1:7400",
            "SQUALL_SERVER_PORT_7400_TCP", "tcp://10.0.0.1:7400",
            "SQUALL_SERVER_PORT_7400_TCP_ADDR", "10.0.0.1",
            "SQUALL_SERVER_BACKLOG_LIMIT", "5");

    ServerConfig config = read(found("one", false, "a=127.0.0.1:7400"), links, Map.of());

    assertThat(config.cluster().backlogLimit()).isEqualTo(5);
  }

  @Test
  void flagsBeatVariablesWhichBeatTheFile() throws IOException {
    ServerConfig config =
        read(
            found("one", false, "a=127.0.0.1:7400"),
            Map.of(
                "SQUALL_SERVER_LEASE",
                "10s",
                "SQUALL_SERVER_BACKLOG_LIMIT",
                "5",
                "SQUALL_SERVERS",
                "x"),
            Map.of("lease", "20s"));

    assertThat(config.cluster().lease()).isEqualTo(Duration.ofSeconds(20));
    assertThat(config.cluster().backlogLimit()).isEqualTo(5);
  }

  @Test
  void newLimitsLeaveAnOperatorsOwnLinesAlone() throws IOException {
    ClusterFolder folder = found("one", false, "a=127.0.0.1:7400");
    Files.writeString(
        folder.serverConfig("a"), "log_format = \"json\"\n", StandardOpenOption.APPEND);
    folder.saveLimits(folder.config().withLimits(Duration.ofMillis(5_500), 9));

    ServerConfig config = read(folder, Map.of(), Map.of());
    assertThat(config.cluster().lease()).isEqualTo(Duration.ofMillis(5_500));
    assertThat(config.cluster().backlogLimit()).isEqualTo(9);
    assertThat(config.logFormat()).isEqualTo("json");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "LEASE | 30 | Check SQUALL_SERVER_LEASE: '30' is not a duration",
        "LEASE | 1s | from 5s to 1h",
        "LAESE | 30s | no such setting as SQUALL_SERVER_LAESE",
        "PORT | 7400 | no such setting as SQUALL_SERVER_PORT",
        "NAME | z | is not among the servers",
        "FORMAT | 2 | has format 2",
        "LISTEN | 7400 | is not HOST:PORT",
        "LISTEN | 127.0.0.1:7401 | They must differ",
        "LISTEN | 0.0.0.0:7400 | without TLS",
        "TLS_KEY | a.key | made without TLS",
        "REPLACE_AFTER | 1s | before it is replaced"
      })
  void aBadSettingIsRefusedByName(String key, String value, String message) throws IOException {
    ClusterFolder folder = found("one", false, "a=127.0.0.1:7400");

    assertThatThrownBy(() -> read(folder, Map.of("SQUALL_SERVER_" + key, value), Map.of()))
        .hasMessageContaining(message);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "b=127.0.0.1:7401 | Each server needs two ports",
        "a=127.0.0.1:7500 | share a name",
        "../b=127.0.0.1:7500 | cannot name a server",
        "b=0.0.0.0:7500 | not a wildcard",
        "b=127.0.0.1 | is not HOST:PORT",
        "ca.key=127.0.0.1:7500 | is taken"
      })
  void aBadServerIsRefusedAndNothingIsWritten(String second, String message) {
    assertThatThrownBy(() -> found("one", false, "a=127.0.0.1:7400", second))
        .hasMessageContaining(message);
    assertThat(parent).isEmptyDirectory();
  }

  @Test
  void certificatesThatDoNotFitAreRefusedAtTheStart() throws IOException {
    Path one = found("one", true, "a=127.0.0.1:7400").root().resolve("a");
    Path two = found("two", true, "a=127.0.0.1:7400").root().resolve("a");

    assertThatThrownBy(() -> load(one, two, one)).hasMessageContaining("is not the EC or RSA key");
    assertThatThrownBy(() -> load(one, one, two)).hasMessageContaining("chain to");
  }

  @ParameterizedTest
  @CsvSource({
    "a.example.com, true", "10.200.0.9, true", "203.0.113.7, true", "localhost, true",
    "example.com, false", "bank.example, false", "203.0.113.8, false", "192.168.0.1, false",
    "2001:db8::1, false"
  })
  void theAuthorityCanSignOnlyForTheClustersHosts(String host, boolean permitted) throws Exception {
    ClusterFolder folder =
        found("one", true, "a=a.example.com:7400", "b=10.0.1.5:7400", "c=203.0.113.7:7400");
    Authority authority =
        new Authority(
            PemReader.certificates(folder.authority()),
            PemReader.key(folder.root().resolve("ca.key")));
    assertThat(isPermitted(authority.issue("x", List.of(host)).chain().getFirst(), folder))
        .isEqualTo(permitted);
  }

  @Test
  void serversCanBeAddedAtAnyHostAndTokensStillPinTheAuthority() throws Exception {
    ClusterFolder folder = found("one", true, "a=a.example.com:7400");
    Path root = folder.root();
    X509Certificate pinned = PemReader.certificates(folder.authority()).getFirst();
    for (String added : List.of("b=spare:7400", "c=[2001:db8::1]:7400")) {
      folder.issue(folder.config(), Addresses.server(added, null, true));
    }

    for (String name : List.of("a", "b", "c")) {
      TlsFiles seenByOldest = load(root.resolve(name), root.resolve(name), root.resolve("a"));
      assertThat(seenByOldest.chain()).endsWith(pinned);
      assertThat(isPermitted(seenByOldest.chain().getFirst(), folder)).isTrue();
    }
    assertThat(load(root.resolve("a"), root.resolve("a"), root.resolve("c")).chain()).hasSize(2);
  }

  /** The JDK applies the constraints of an authority only if that is part of the path. */
  private static boolean isPermitted(X509Certificate server, ClusterFolder folder)
      throws Exception {
    X509Certificate authority = PemReader.certificates(folder.authority()).getFirst();
    PKIXParameters trust = new PKIXParameters(Set.of(new TrustAnchor(authority, null)));
    trust.setRevocationEnabled(false);
    CertPath path =
        CertificateFactory.getInstance("X.509").generateCertPath(List.of(server, authority));
    try {
      CertPathValidator.getInstance("PKIX").validate(path, trust);
      return true;
    } catch (CertPathValidatorException e) {
      assertThat(e.getReason()).isEqualTo(PKIXReason.INVALID_NAME);
      return false;
    }
  }

  @Test
  void anAuthorityThatExpiresFirstSetsTheExpiry() throws Exception {
    Path root = found("one", true, "a=127.0.0.1:7400").root();
    X509Certificate usual = PemReader.certificates(root.resolve("ca.pem")).getFirst();
    Instant soon = Instant.now().plus(Duration.ofDays(3)).truncatedTo(ChronoUnit.SECONDS);
    X500Principal name = usual.getSubjectX500Principal();
    X509CertificateHolder expiring =
        new JcaX509v3CertificateBuilder(
                name,
                BigInteger.ONE,
                usual.getNotBefore(),
                Date.from(soon),
                name,
                usual.getPublicKey())
            .addExtension(Extension.basicConstraints, true, new BasicConstraints(0))
            .build(
                new JcaContentSignerBuilder("SHA256withECDSA")
                    .build(PemReader.key(root.resolve("ca.key"))));
    Files.writeString(
        root.resolve("ca.pem"),
        Pem.write(List.of(new JcaX509CertificateConverter().getCertificate(expiring))));

    assertThat(load(root.resolve("a"), root.resolve("a"), root).expiry()).isEqualTo(soon);
  }

  private static TlsFiles load(Path certificate, Path key, Path authority) throws IOException {
    return TlsFiles.load(
        new PeerSettings.Tls(
            certificate.resolve("server.pem"),
            key.resolve("server.key"),
            authority.resolve("ca.pem")));
  }

  private ClusterFolder found(String name, boolean tls, String... servers) throws IOException {
    ClusterFolder folder = new ClusterFolder(parent.resolve(name));
    List<Server> parsed =
        Stream.of(servers).map(text -> Addresses.server(text, null, tls)).toList();
    folder.found(ClusterConfig.fresh(parsed, 4, 3), null, Optional.empty());
    return folder;
  }

  private static ServerConfig read(
      ClusterFolder folder, Map<String, String> environment, Map<String, String> flags)
      throws IOException {
    return ServerConfig.read(
        NamedValues.read(folder.serverConfig("a")).withEnvironment(environment).withFlags(flags));
  }
}
