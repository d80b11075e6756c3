package squall.server.host.config;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import squall.replication.Server;
import squall.server.config.Addresses;
import squall.server.host.security.Authority;
import squall.server.host.security.Pem;

/** One server's settings, certificates and data, as `cluster init` or a join lays them out. */
record ServerFolder(Path root) {
  static final String CONFIG = "server.toml";
  static final String CERTIFICATE = "server.pem";
  static final String KEY = "server.key";
  static final String TRUSTED = "ca.pem";
  static final String DATA = "data";

  /** The hosts that a server's certificate must name. */
  static List<String> hosts(Server server) {
    return List.of(
        Addresses.ofUrl(server).getHost(), Addresses.hostAndPort(server.peerAddress()).getHost());
  }

  /** The text of its settings. */
  static String settings(Server server, String shared) {
    List<String> lines = new ArrayList<>();
    lines.add("# One server of a Squall cluster. It holds a secret. Paths start from this folder.");
    lines.add("name = \"" + server.name() + "\"");
    lines.add("data = \"" + DATA + "\"");
    if (Addresses.usesTls(server)) {
      lines.add("tls_certificate = \"" + CERTIFICATE + "\"");
      lines.add("tls_key = \"" + KEY + "\"");
      lines.add("tls_ca = \"" + TRUSTED + "\"");
    } else if (!Addresses.isLocal(server)) {
      lines.add("allow_plaintext = true");
    }
    return String.join("\n", lines) + "\n\n" + shared;
  }

  Path config() {
    return root.resolve(CONFIG);
  }

  Path data() {
    return root.resolve(DATA);
  }

  void writeCertificate(Authority.Issued issued) throws IOException {
    PrivateFiles.write(root.resolve(CERTIFICATE), Pem.write(issued.chain()));
    PrivateFiles.write(root.resolve(KEY), Pem.write(issued.key()));
  }

  void writeTrusted(String pem) throws IOException {
    PrivateFiles.write(root.resolve(TRUSTED), pem);
  }

  /** Comes last, so that a folder with settings is whole. */
  void writeSettings(Server server, String shared) throws IOException {
    PrivateFiles.write(config(), settings(server, shared));
  }
}
