package squall.cli.host;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import squall.cli.Desk;
import squall.server.config.Addresses;
import squall.server.host.config.ClusterConfig;
import squall.server.host.config.ClusterFolder;
import squall.server.host.security.Authority;
import squall.server.host.security.Pem;

class DoctorTest {
  @ParameterizedTest
  @CsvSource({
    "a.example.com, A.example.com, ok",
    "a.example.com, *.example.com, ok",
    "a.example.com, b.example.com, problem",
    "a.b.example.com, *.example.com, problem",
    "127.0.0.1, 127.0.0.1, ok",
    "127.0.0.1, 127.0.0.2, problem",
    "[::1], ::1, ok"
  })
  void aCertificateMustNameTheServersHost(
      String host, String named, String verdict, @TempDir Path dir) throws IOException {
    Desk desk = new Desk(Map.of());
    var servers = List.of(Addresses.server("a=" + host + ":7400", null, true));
    new ClusterFolder(dir).found(ClusterConfig.fresh(servers, 4, 3), null, Optional.empty());
    Authority company = Authority.create("company", List.of(named.replace("*.", "")));
    Authority.Issued issued = company.issue("a", List.of(named));
    Files.writeString(dir.resolve("a/ca.pem"), Pem.write(List.of(company.certificate())));
    Files.writeString(dir.resolve("a/server.pem"), Pem.write(issued.chain()));
    Files.writeString(dir.resolve("a/server.key"), Pem.write(issued.key()));

    String report = desk.run("doctor", "--json", "--config=" + dir.resolve("a/server.toml")).out();

    assertThat(report).contains("\"check\":\"certificate\",\"verdict\":\"" + verdict);
    assertThat(report.contains("does not name")).isEqualTo(verdict.equals("problem"));
  }
}
