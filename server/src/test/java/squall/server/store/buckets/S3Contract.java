package squall.server.store.buckets;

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
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.io.TempDir;
import software.amazon.awssdk.auth.credentials.AwsCredentialsProvider;
import software.amazon.awssdk.utils.Md5Utils;
import squall.platform.Bucket;

/** What every S3 service does. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
abstract class S3Contract extends BucketContract {
  private static final HttpClient HTTP =
      HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();
  private @Nullable S3Service service;

  abstract S3Service start(Path dir) throws IOException;

  @BeforeAll
  void startService(@TempDir Path dir) throws IOException {
    service = start(dir);
    service.createBucket();
  }

  @AfterAll
  void stop() {
    if (service != null) {
      service.close();
    }
  }

  private Bucket open(AwsCredentialsProvider keys, String bucket, String prefix) {
    return new S3Bucket(
        S3Bucket.client(requireNonNull(service).endpoint, "us-east-1"), keys, bucket, prefix);
  }

  @Override
  Bucket bucket() {
    return open(S3Service.KEYS, S3Service.BUCKET, "team=a+b@c/squall/");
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
    String address = bucket().uploadAddress("own/a", "", 1, 3, NO_MD5);
    assertThat(address).doesNotContain("secret");
    assertThat(send(address, new byte[4]).statusCode()).isEqualTo(403);
    assertThat(send(address.replace("own/a", "own/b"), new byte[3]).statusCode()).isEqualTo(403);
    assertThat(send(bucket().downloadAddress("own/a", ""), new byte[3]).statusCode())
        .isEqualTo(403);
    assertThat(send(address, new byte[3]).statusCode()).isEqualTo(200);
  }

  @Test
  void onlyThisPrefixsUnfinishedUploadsAreListedAndAborted() throws Exception {
    Bucket other = open(S3Service.KEYS, S3Service.BUCKET, "other/");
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
    String address =
        bucket().uploadAddress("sum/a", "", 1, 3, Md5Utils.computeMD5Hash(new byte[] {1, 2, 3}));
    assertThat(address).contains("SignedHeaders=content-length%3Bcontent-md5%3Bhost");
    assertThat(send(address, new byte[] {1, 2, 4}).statusCode()).isIn(400, 403);
    var request =
        HttpRequest.newBuilder(URI.create(address))
            .header("Content-MD5", Md5Utils.md5AsBase64(new byte[] {1, 2, 3}));

    request.PUT(BodyPublishers.ofByteArray(new byte[] {1, 2, 4}));
    assertThat(HTTP.send(request.build(), BodyHandlers.ofString()).statusCode()).isEqualTo(400);
    request.PUT(BodyPublishers.ofByteArray(new byte[] {1, 2, 3}));
    assertThat(HTTP.send(request.build(), BodyHandlers.ofString()).body()).isEmpty();
    assertThat(bucket().read("sum/a", 0, 3)).containsExactly(1, 2, 3);
  }

  @Test
  void aServerFindsThatTheseServicesTakeAChecksumWhichIsNotSigned() throws Exception {
    assertThat(bucket().takesUnsignedMd5("tried/a", new byte[] {7})).isTrue();
    assertThat(bucket().read("tried/a", 0, 1)).containsExactly(7);
    assertThatThrownBy(
            () ->
                open(S3Service.keys("wrong"), S3Service.BUCKET, "")
                    .takesUnsignedMd5("tried/a", new byte[1]))
        .hasMessageContaining("HTTP 403");
  }

  @Test
  void renewedKeysSignLaterAddresses() throws Exception {
    AtomicReference<AwsCredentialsProvider> keys = new AtomicReference<>(S3Service.keys("expired"));
    Bucket bucket =
        open(() -> requireNonNull(keys.get()).resolveCredentials(), S3Service.BUCKET, "");
    keys.set(S3Service.KEYS);

    bucket.prepareToSign();

    assertThat(send(bucket.uploadAddress("fresh/a", "", 1, 1, NO_MD5), new byte[1]).statusCode())
        .isEqualTo(200);
  }

  @Test
  void wrongKeysAreNotTakenForAMissingObject() {
    assertThatThrownBy(
            () -> open(S3Service.keys("wrong"), S3Service.BUCKET, "").write("a", new byte[1]))
        .isNotInstanceOf(NoSuchFileException.class)
        .hasMessageContaining("HTTP 403");
  }
}
