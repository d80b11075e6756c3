package squall.server.store.buckets;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.base.CharMatcher;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Path;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import squall.platform.Bucket;
import squall.server.proto.Location;

/** Reads a store's URL, and opens its bucket. */
public final class Buckets {
  private static final String FOLDER = "file://";
  private static final Pattern S3 =
      Pattern.compile("s3://([a-z0-9][a-z0-9.-]{1,61}[a-z0-9])((?:/[\\w=+@-][\\w=+@.-]*)*)");
  private static final Pattern ENDPOINT = Pattern.compile("https?://[\\w.:\\[\\]-]+");
  private static final Pattern REGION = Pattern.compile("[\\w-]{0,64}");
  private static final int URL_CHARACTERS = 512;

  private Buckets() {}

  /** In one standard form. Throws IllegalArgumentException, with a message for the user. */
  public static Location parse(String givenUrl, String givenEndpoint, String region) {
    String url = standardUrl(givenUrl);
    String endpoint = standardUrl(givenEndpoint);
    checkArgument(
        url.length() + endpoint.length() <= URL_CHARACTERS,
        "A store's URL and endpoint may have %s characters.",
        URL_CHARACTERS);
    if (url.startsWith(FOLDER + "/")) {
      checkArgument(
          endpoint.isEmpty() && region.isEmpty(), "A folder has no endpoint and no region.");
    } else {
      checkArgument(
          S3.matcher(url).matches(),
          "A store is s3://BUCKET/PREFIX, or file:///DIR with three slashes. A prefix may have"
              + " letters, digits and any of _ - . = + @ /.");
      checkArgument(
          endpoint.isEmpty() || ENDPOINT.matcher(endpoint).matches(),
          "An endpoint is https://HOST[:PORT] or http://HOST[:PORT], with no path and no keys.");
      checkArgument(REGION.matcher(region).matches(), "A region is such as eu-west-1.");
    }
    return Location.newBuilder().setUrl(url).setEndpoint(endpoint).setRegion(region).build();
  }

  public static String standardUrl(String given) {
    return CharMatcher.is('/').trimTrailingFrom(given);
  }

  /** It may block. */
  public static Bucket open(Location location) throws IOException {
    Matcher s3 = S3.matcher(location.getUrl());
    if (!s3.matches()) {
      return new FolderBucket(folder(location.getUrl()));
    }
    String prefix = s3.group(2).isEmpty() ? "" : s3.group(2).substring(1) + "/";
    return S3Bucket.open(s3.group(1), prefix, location.getEndpoint(), location.getRegion());
  }

  /** Empty unless it is a folder. */
  public static Optional<Path> localFolder(Location location) {
    return Optional.of(location.getUrl()).filter(it -> it.startsWith(FOLDER)).map(Buckets::folder);
  }

  /** A shell's user writes a space as it is, and a program escapes it. */
  private static Path folder(String url) {
    try {
      return Path.of(URI.create(url));
    } catch (IllegalArgumentException unescaped) {
      return Path.of(url.substring(FOLDER.length()));
    }
  }
}
