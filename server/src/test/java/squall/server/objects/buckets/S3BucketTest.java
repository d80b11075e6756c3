package squall.server.objects.buckets;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpRequest.BodyPublishers;
import java.net.http.HttpResponse;
import java.net.http.HttpResponse.BodyHandlers;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import software.amazon.awssdk.auth.credentials.AwsCredentialsProvider;
import software.amazon.awssdk.utils.Md5Utils;
import squall.platform.Bucket;

class S3BucketTest extends BucketContract {
  private static final HttpClient HTTP =
      HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();
  private static @Nullable Seaweed service;

  @BeforeAll
  static void start(@TempDir Path dir) throws IOException {
    service = new Seaweed(dir);
    service.createBucket();
  }

  @AfterAll
  static void stop() {
    if (service != null) {
      service.close();
    }
  }

  private static Bucket open(AwsCredentialsProvider keys, String bucket, String prefix) {
    return new S3Bucket(
        S3Bucket.client(requireNonNull(service).endpoint, "us-east-1"), keys, bucket, prefix);
  }

  @Override
  Bucket bucket() {
    return open(Seaweed.KEYS, Seaweed.BUCKET, "team=a+b@c/squall/");
  }

  @Override
  String put(String address, long offset, byte[] data) throws Exception {
    HttpResponse<String> reply = send(address, data);
    assertThat(reply.statusCode()).as(reply.body()).isEqualTo(200);
    return reply.headers().firstValue("ETag").orElseThrow();
  }

  private static HttpResponse<String> send(String address, byte[] data) throws Exception {
    var request = HttpRequest.newBuilder(URI.create(address)).PUT(BodyPublishers.ofByteArray(data));
    return HTTP.send(request.build(), BodyHandlers.ofString());
  }

  @Override
  byte[] get(String address) throws Exception {
    return HTTP.send(
            HttpRequest.newBuilder(URI.create(address)).build(), BodyHandlers.ofByteArray())
        .body();
  }

  @Test
  void anAddressIsOnlyForItsObjectAndItsLength() throws Exception {
    String address = bucket().uploadAddress("own/a", "", 1, 3);
    assertThat(address).doesNotContain("secret");
    assertThat(send(address, new byte[4]).statusCode()).isEqualTo(403);
    assertThat(send(address.replace("own/a", "own/b"), new byte[3]).statusCode()).isEqualTo(403);
    assertThat(send(bucket().downloadAddress("own/a", ""), new byte[3]).statusCode())
        .isEqualTo(403);
    assertThat(send(address, new byte[3]).statusCode()).isEqualTo(200);
  }

  @Test
  void onlyThisPrefixsUnfinishedUploadsAreListedAndAborted() throws Exception {
    Bucket other = open(Seaweed.KEYS, Seaweed.BUCKET, "other/");
    other.begin("open/a", 1);
    String id = bucket().begin("open/a", 1);
    List<Bucket.Item> found = all(bucket().listUnfinished("open/"));
    assertThat(found).extracting(Bucket.Item::multipartId).containsExactly(id);

    bucket().delete(found);
    bucket().delete(found);
    assertThat(all(bucket().listUnfinished("open/"))).isEmpty();
    assertThat(all(other.listUnfinished("open/"))).hasSize(1);
  }

  @Test
  void theStoreRefusesAnUploadThatDoesNotMatchItsChecksum() throws Exception {
    var request =
        HttpRequest.newBuilder(URI.create(bucket().uploadAddress("sum/a", "", 1, 3)))
            .header("Content-MD5", Md5Utils.md5AsBase64(new byte[] {1, 2, 3}));

    request.PUT(BodyPublishers.ofByteArray(new byte[] {1, 2, 4}));
    assertThat(HTTP.send(request.build(), BodyHandlers.ofString()).statusCode()).isEqualTo(400);
    request.PUT(BodyPublishers.ofByteArray(new byte[] {1, 2, 3}));
    assertThat(HTTP.send(request.build(), BodyHandlers.ofString()).body()).isEmpty();
    assertThat(bucket().read("sum/a", 0, 3)).containsExactly(1, 2, 3);
  }

  @Test
  void renewedKeysSignLaterAddresses() throws Exception {
    AtomicReference<AwsCredentialsProvider> keys = new AtomicReference<>(Seaweed.keys("expired"));
    Bucket bucket = open(() -> requireNonNull(keys.get()).resolveCredentials(), Seaweed.BUCKET, "");
    keys.set(Seaweed.KEYS);

    bucket.renewKeys();

    assertThat(send(bucket.uploadAddress("fresh/a", "", 1, 1), new byte[1]).statusCode())
        .isEqualTo(200);
  }

  @Test
  void wrongKeysAreNotTakenForAMissingObject() {
    assertThatThrownBy(
            () -> open(Seaweed.keys("wrong"), Seaweed.BUCKET, "").write("a", new byte[1]))
        .isNotInstanceOf(NoSuchFileException.class)
        .hasMessageContaining("HTTP 403");
  }
}
