package squall.server.store.buckets;

import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.google.common.base.Splitter;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.awaitility.Awaitility;
import software.amazon.awssdk.auth.credentials.AwsBasicCredentials;
import software.amazon.awssdk.auth.credentials.AwsCredentialsProvider;
import software.amazon.awssdk.auth.credentials.StaticCredentialsProvider;
import software.amazon.awssdk.services.s3.S3Client;

/** A real S3 service, on loopback and with keys of its own. */
final class S3Service implements AutoCloseable {
  static final String BUCKET = "builds";
  static final AwsCredentialsProvider KEYS = keys("top-secret");

  private static final String IDENTITIES =
      """
      {"identities": [{"name": "test", "actions": ["Admin", "Read", "List", "Write"],
        "credentials": [{"accessKey": "test", "secretKey": "top-secret"}]}]}
      """;

  final String endpoint;
  private final Process process;

  private S3Service(Path dir, int port, List<String> command, Map<String, String> variables)
      throws IOException {
    String program = command.getFirst();
    assumeTrue(isInstalled(program) || "true".equals(System.getenv("CI")), "It needs " + program);
    endpoint = "http://127.0.0.1:" + port;
    ProcessBuilder builder = new ProcessBuilder(command).directory(dir.toFile());
    builder.environment().putAll(variables);
    process = builder.redirectErrorStream(true).redirectOutput(dir.resolve("log").toFile()).start();
  }

  static S3Service minio(Path dir) throws IOException {
    int port;
    try (ServerSocket free = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      port = free.getLocalPort();
    }
    return new S3Service(
        dir,
        port,
        List.of("minio", "server", "--address=127.0.0.1:" + port, "--certs-dir=certs", "objects"),
        Map.of(
            "MINIO_ROOT_USER", "test",
            "MINIO_ROOT_PASSWORD", "top-secret",
            "MINIO_UPDATE", "off",
            "MINIO_BROWSER", "off"));
  }

  static S3Service seaweed(Path dir) throws IOException {
    List<String> command = new ArrayList<>(List.of("weed", "server", "-s3", "-dir=" + dir));
    command.addAll(List.of("-ip=127.0.0.1", "-master.telemetry=false", "-s3.port.iceberg=0"));
    command.addAll(
        List.of("-master.volumeSizeLimitMB=64", "-volume.max=32", "-volume.minFreeSpace=0"));
    command.add("-s3.config=" + Files.writeString(dir.resolve("s3.json"), IDENTITIES));
    List<ServerSocket> ports = new ArrayList<>();
    for (String service : List.of("s3", "master", "volume", "filer")) {
      for (String kind : List.of(".port=", ".port.grpc=")) {
        ports.add(new ServerSocket(0, 1, InetAddress.getLoopbackAddress()));
        command.add("-" + service + kind + ports.getLast().getLocalPort());
      }
    }
    for (ServerSocket port : ports) {
      port.close();
    }
    return new S3Service(dir, ports.getFirst().getLocalPort(), command, Map.of());
  }

  void createBucket() {
    try (S3Client s3 = S3Bucket.client(endpoint, "us-east-1").credentialsProvider(KEYS).build()) {
      Awaitility.await()
          .atMost(Duration.ofMinutes(3))
          .ignoreExceptions()
          .until(
              () ->
                  s3.listBuckets().buckets().size() == 1
                      || s3.createBucket(it -> it.bucket(BUCKET)) == null);
    }
  }

  static AwsCredentialsProvider keys(String secret) {
    return StaticCredentialsProvider.create(AwsBasicCredentials.create("test", secret));
  }

  private static boolean isInstalled(String program) {
    return Splitter.on(':')
        .splitToStream(System.getenv().getOrDefault("PATH", ""))
        .anyMatch(folder -> Files.isExecutable(Path.of(folder, program)));
  }

  @Override
  public void close() {
    process.destroyForcibly().onExit().join();
  }
}
