package squall.server.store.buckets;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Throwables;
import com.google.common.collect.Iterators;
import java.io.IOException;
import java.net.URI;
import java.net.URLEncoder;
import java.nio.file.NoSuchFileException;
import java.time.Duration;
import java.time.ZoneOffset;
import java.util.Base64;
import java.util.Iterator;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import software.amazon.awssdk.auth.credentials.AwsCredentials;
import software.amazon.awssdk.auth.credentials.AwsCredentialsProvider;
import software.amazon.awssdk.auth.credentials.DefaultCredentialsProvider;
import software.amazon.awssdk.awscore.exception.AwsServiceException;
import software.amazon.awssdk.core.checksums.RequestChecksumCalculation;
import software.amazon.awssdk.core.checksums.ResponseChecksumValidation;
import software.amazon.awssdk.core.exception.SdkException;
import software.amazon.awssdk.core.sync.RequestBody;
import software.amazon.awssdk.http.ContentStreamProvider;
import software.amazon.awssdk.http.HttpExecuteRequest;
import software.amazon.awssdk.http.HttpExecuteResponse;
import software.amazon.awssdk.http.SdkHttpClient;
import software.amazon.awssdk.http.SdkHttpMethod;
import software.amazon.awssdk.http.SdkHttpRequest;
import software.amazon.awssdk.http.auth.aws.signer.AwsV4FamilyHttpSigner;
import software.amazon.awssdk.http.auth.aws.signer.AwsV4HttpSigner;
import software.amazon.awssdk.http.urlconnection.UrlConnectionHttpClient;
import software.amazon.awssdk.regions.Region;
import software.amazon.awssdk.services.s3.LegacyMd5Plugin;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.S3ClientBuilder;
import software.amazon.awssdk.services.s3.model.CompletedPart;
import software.amazon.awssdk.services.s3.model.ObjectIdentifier;
import software.amazon.awssdk.utils.Md5Utils;
import squall.platform.Bucket;

/** The keys under a prefix in any S3 service. */
final class S3Bucket implements Bucket {
  private static final int PAGE = 1_000;
  private static final Duration PROBE_LIFE = Duration.ofHours(1);
  private static final int OK = 200;
  private static final int BAD_REQUEST = 400;
  private static final int FORBIDDEN = 403;
  private static final int NOT_FOUND = 404;
  private static final int PAST_THE_END = 416;
  private static final AwsV4HttpSigner SIGNER = AwsV4HttpSigner.create();

  private final SdkHttpClient http =
      UrlConnectionHttpClient.builder()
          .connectionTimeout(Duration.ofSeconds(2))
          .socketTimeout(Duration.ofSeconds(30))
          .build();
  private final S3Client s3;
  private final AwsCredentialsProvider provider;
  private final String bucket;
  private final String prefix;
  private final String region;
  private final StoreClock clock = new StoreClock();

  /** Of the prefix. */
  private final SdkHttpRequest address;

  /** As of the last request, since to fetch them may block. */
  private volatile AwsCredentials keys;

  S3Bucket(S3ClientBuilder client, AwsCredentialsProvider provider, String bucket, String prefix) {
    this.provider = provider;
    this.bucket = bucket;
    this.prefix = prefix;
    keys = provider.resolveCredentials();
    s3 =
        client
            .credentialsProvider(provider)
            .httpClient(http)
            .overrideConfiguration(
                it ->
                    it.retryStrategy(retries -> retries.maxAttempts(2))
                        .addExecutionInterceptor(clock))
            // Other services than Amazon's do not all know its newer checksums.
            .requestChecksumCalculation(RequestChecksumCalculation.WHEN_REQUIRED)
            .responseChecksumValidation(ResponseChecksumValidation.WHEN_REQUIRED)
            .addPlugin(LegacyMd5Plugin.create())
            .serviceConfiguration(it -> it.chunkedEncodingEnabled(false))
            .build();
    region = s3.serviceClientConfiguration().region().id();
    String url = s3.utilities().getUrl(it -> it.bucket(bucket).key(prefix + "x")).toString();
    address =
        SdkHttpRequest.builder()
            .method(SdkHttpMethod.GET)
            .uri(URI.create(url.substring(0, url.length() - 1)))
            .build();
  }

  static Bucket open(String bucket, String prefix, String endpoint, String region)
      throws IOException {
    AwsCredentialsProvider keys = DefaultCredentialsProvider.builder().build();
    return translated(() -> new S3Bucket(client(endpoint, region), keys, bucket, prefix));
  }

  static S3ClientBuilder client(String endpoint, String region) {
    S3ClientBuilder client = S3Client.builder();
    if (!endpoint.isEmpty()) {
      client.endpointOverride(URI.create(endpoint)).forcePathStyle(true);
      client.region(Region.of(System.getenv().getOrDefault("AWS_REGION", "us-east-1")));
    }
    return region.isEmpty() ? client : client.region(Region.of(region));
  }

  /** A bucket is its owner's to make, with its own rules and costs. */
  @Override
  public void create() {}

  @Override
  public void write(String name, byte[] data) throws IOException {
    var _ =
        send(
            () ->
                said(
                    s3.putObject(
                            it ->
                                it.bucket(bucket)
                                    .key(prefix + name)
                                    .contentMD5(Md5Utils.md5AsBase64(data)),
                            RequestBody.fromBytes(data))
                        .eTag()));
  }

  @Override
  public byte[] read(String name, long offset, int bytes) throws IOException {
    String range = "bytes=" + offset + "-" + (offset + bytes - 1);
    return send(
        () -> {
          try {
            var found =
                s3.getObjectAsBytes(it -> it.bucket(bucket).key(prefix + name).range(range));
            var _ = said(found.response().eTag());
            return found.asByteArrayUnsafe();
          } catch (AwsServiceException e) {
            if (e.statusCode() == PAST_THE_END) {
              return new byte[0];
            }
            throw e;
          }
        });
  }

  @Override
  public Item stat(String name) throws IOException {
    return send(
        () -> {
          var found = s3.headObject(it -> it.bucket(bucket).key(prefix + name));
          return new Item(
              name, found.contentLength(), said(found.lastModified()).toEpochMilli(), "");
        });
  }

  @Override
  public Listing list(String start) {
    return pages(
        () ->
            s3.listObjectsV2Paginator(it -> it.bucket(bucket).prefix(prefix + start)).stream()
                .flatMap(page -> said(page.isTruncated() == null ? null : page.contents()).stream())
                .map(
                    it ->
                        new Item(name(it.key()), it.size(), it.lastModified().toEpochMilli(), "")));
  }

  /** MinIO takes a prefix here for a whole key, so none is sent. */
  @Override
  public Listing listUnfinished(String start) {
    return pages(
        () ->
            s3.listMultipartUploadsPaginator(it -> it.bucket(bucket)).uploads().stream()
                .filter(it -> it.key().startsWith(prefix + start))
                .map(it -> new Item(name(it.key()), 0, 0, it.uploadId())));
  }

  private Listing pages(Supplier<Stream<Item>> all) {
    Iterator<Iterator<Item>> lazily =
        Iterators.transform(List.of(all).iterator(), it -> it.get().iterator());
    Iterator<List<Item>> pages = Iterators.partition(Iterators.concat(lazily), PAGE);
    return () -> send(() -> Iterators.getNext(pages, List.of()));
  }

  @Override
  public void delete(List<Item> items) throws IOException {
    List<ObjectIdentifier> objects =
        items.stream()
            .filter(item -> item.multipartId().isEmpty())
            .map(item -> ObjectIdentifier.builder().key(prefix + item.name()).build())
            .toList();
    if (!objects.isEmpty()) {
      var reply =
          send(
              () ->
                  s3.deleteObjects(
                      it -> it.bucket(bucket).delete(what -> what.objects(objects).quiet(true))));
      if (!reply.errors().isEmpty()) {
        throw new IOException("It refused a delete: " + reply.errors().getFirst().message());
      }
    }
    for (Item item : items) {
      if (!item.multipartId().isEmpty()) {
        abort(item);
      }
    }
  }

  private void abort(Item upload) throws IOException {
    try {
      var _ =
          send(
              () ->
                  s3.abortMultipartUpload(
                      it ->
                          it.bucket(bucket)
                              .key(prefix + upload.name())
                              .uploadId(upload.multipartId())));
    } catch (NoSuchFileException _) {
      // It has been finished or aborted since it was listed.
    }
  }

  @Override
  public String localPath(String name) {
    return "";
  }

  @Override
  public boolean finishesEveryUpload() {
    return false;
  }

  @Override
  public String begin(String name, long bytes) throws IOException {
    return send(
        () ->
            said(s3.createMultipartUpload(it -> it.bucket(bucket).key(prefix + name)).uploadId()));
  }

  @Override
  public void finish(String name, String multipartId, List<String> etags) throws IOException {
    List<CompletedPart> parts =
        IntStream.range(0, etags.size())
            .mapToObj(i -> CompletedPart.builder().partNumber(i + 1).eTag(etags.get(i)).build())
            .toList();
    try {
      var _ =
          send(
              () ->
                  said(
                      s3.completeMultipartUpload(
                              it ->
                                  it.bucket(bucket)
                                      .key(prefix + name)
                                      .uploadId(multipartId)
                                      .multipartUpload(upload -> upload.parts(parts)))
                          .eTag()));
    } catch (NoSuchFileException perhapsFinished) {
      var _ = stat(name);
    }
  }

  @Override
  public boolean signsMd5() {
    return true;
  }

  @Override
  public boolean takesUnsignedMd5(String name, byte[] data) throws IOException {
    prepareToSign();
    int unsigned = put(uploadAddress(name, "", 1, data.length, new byte[0]), data);
    int status =
        unsigned == FORBIDDEN || unsigned == BAD_REQUEST
            ? put(uploadAddress(name, "", 1, data.length, Md5Utils.computeMD5Hash(data)), data)
            : unsigned;
    if (status != OK) {
      throw new IOException("it answered HTTP " + status + " to a signed address");
    }
    return unsigned == OK;
  }

  /** Does what a holder of the address does. */
  private int put(String address, byte[] data) throws IOException {
    SdkHttpRequest request =
        SdkHttpRequest.builder()
            .method(SdkHttpMethod.PUT)
            .uri(URI.create(address))
            .putHeader("Content-Length", Integer.toString(data.length))
            .putHeader("Content-MD5", Md5Utils.md5AsBase64(data))
            .build();
    HttpExecuteResponse answer =
        http.prepareRequest(
                HttpExecuteRequest.builder()
                    .request(request)
                    .contentStreamProvider(ContentStreamProvider.fromByteArray(data))
                    .build())
            .call();
    if (answer.responseBody().isPresent()) {
      answer.responseBody().get().close();
    }
    return answer.httpResponse().statusCode();
  }

  /**
   * The length is signed, so that an address takes no more than was allowed. Amazon refuses a
   * Content-MD5 that is not signed too.
   */
  private SdkHttpRequest.Builder upload(String name, long bytes, byte[] md5) {
    SdkHttpRequest.Builder request =
        request(name).method(SdkHttpMethod.PUT).putHeader("Content-Length", Long.toString(bytes));
    if (md5.length > 0) {
      request.putHeader("Content-MD5", Base64.getEncoder().encodeToString(md5));
    }
    return request;
  }

  @Override
  public String uploadAddress(String name, String multipartId, int part, long bytes, byte[] md5) {
    SdkHttpRequest.Builder request = upload(name, bytes, md5);
    if (!multipartId.isEmpty()) {
      request
          .putRawQueryParameter("partNumber", Integer.toString(part))
          .putRawQueryParameter("uploadId", multipartId);
    }
    return signed(request, ADDRESS_LIFE);
  }

  @Override
  public String downloadAddress(String name, String saveAs) {
    SdkHttpRequest.Builder request = request(name);
    if (!saveAs.isEmpty()) {
      String file = URLEncoder.encode(saveAs, UTF_8).replace("+", "%20");
      request.putRawQueryParameter(
          "response-content-disposition", "attachment; filename*=UTF-8''" + file);
    }
    return signed(request, ADDRESS_LIFE);
  }

  @Override
  public String probeAddress(String name) {
    return signed(request(name), PROBE_LIFE);
  }

  @Override
  public String writeProbeAddress(String name, byte[] data) {
    return signed(upload(name, data.length, Md5Utils.computeMD5Hash(data)), PROBE_LIFE);
  }

  @Override
  public void close() {
    s3.close();
    http.close();
  }

  /** No character of a name needs an escape. */
  private SdkHttpRequest.Builder request(String name) {
    return address.toBuilder().encodedPath(address.encodedPath() + name);
  }

  /** The library's S3Presigner takes twice as long: see journal/object-store.md. */
  private String signed(SdkHttpRequest.Builder request, Duration life) {
    return SIGNER
        .sign(
            it ->
                it.identity(keys)
                    .request(request.build())
                    .putProperty(AwsV4HttpSigner.SERVICE_SIGNING_NAME, "s3")
                    .putProperty(AwsV4HttpSigner.REGION_NAME, region)
                    .putProperty(AwsV4HttpSigner.SIGNING_CLOCK, clock.withZone(ZoneOffset.UTC))
                    .putProperty(
                        AwsV4HttpSigner.AUTH_LOCATION,
                        AwsV4FamilyHttpSigner.AuthLocation.QUERY_STRING)
                    .putProperty(AwsV4HttpSigner.EXPIRATION_DURATION, life)
                    .putProperty(AwsV4HttpSigner.PAYLOAD_SIGNING_ENABLED, false)
                    .putProperty(AwsV4HttpSigner.DOUBLE_URL_ENCODE, false)
                    .putProperty(AwsV4HttpSigner.NORMALIZE_PATH, false))
        .request()
        .getUri()
        .toString();
  }

  private String name(String key) {
    return key.substring(prefix.length());
  }

  private <T> T send(Supplier<T> request) throws IOException {
    renewKeys();
    return translated(request);
  }

  @Override
  public void prepareToSign() throws IOException {
    renewKeys();
    clock.refreshBy(
        () -> {
          try {
            s3.headBucket(it -> it.bucket(bucket));
          } catch (SdkException _) {
            // A refusal has a date too. With no answer, the holder of the address finds that out.
          }
        });
  }

  private void renewKeys() throws IOException {
    keys = translated(provider::resolveCredentials);
  }

  /** A proxy may answer 200 with a page of its own, which lacks what the store would have said. */
  private static <T> T said(@Nullable T field) {
    if (field == null) {
      throw SdkException.create("something other than the store answered", null);
    }
    return field;
  }

  private static <T> T translated(Supplier<T> request) throws IOException {
    try {
      return request.get();
    } catch (AwsServiceException e) {
      String code = String.valueOf(e.awsErrorDetails().errorCode());
      if (code.startsWith("InvalidPart")
          || (e.statusCode() == NOT_FOUND && !code.equals("NoSuchBucket"))) {
        throw new NoSuchFileException(code);
      }
      throw new IOException(
          "it answered HTTP " + e.statusCode() + (code.equals("null") ? "" : ", " + code), e);
    } catch (SdkException e) {
      throw new IOException(Throwables.getRootCause(e).getMessage(), e);
    }
  }
}
