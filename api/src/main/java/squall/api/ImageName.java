package squall.api;

import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** An image in a registry. Its tag, or its digest, may be empty. */
public record ImageName(String host, String path, String tag, String digest) {
  /** Begins the name of an image that is one of the job's inputs. */
  public static final String ARCHIVE = "oci-archive:";

  private static final Pattern FORM =
      Pattern.compile(
          "(localhost(?::\\d+)?|[a-zA-Z0-9][a-zA-Z0-9-]*(?:\\.[a-zA-Z0-9.-]+(?::\\d+)?|:\\d+))"
              + "/([a-z0-9][a-z0-9._/-]{0,254})(?::(\\w[\\w.-]{0,127}))?(?:@(sha256:[0-9a-f]{64}))?");

  /** Throws {@link IllegalArgumentException} with words for the user. */
  public static ImageName parse(String text) {
    Matcher parts = FORM.matcher(text);
    if (!parts.matches() || (parts.group(3) == null && parts.group(4) == null)) {
      throw new IllegalArgumentException(
          ("The image '%s' must be HOST/NAME:TAG, HOST/NAME@sha256:DIGEST or oci-archive:FILE, as"
                  + " in docker.io/library/debian:12.")
              .formatted(text));
    }
    return new ImageName(
        parts.group(1),
        parts.group(2),
        parts.group(3) == null ? "" : parts.group(3),
        parts.group(4) == null ? "" : parts.group(4));
  }

  /** Whether the input of this name is the job's image. */
  public static boolean isArchive(String image, String input) {
    return image.equals(ARCHIVE + input);
  }

  /** Only such a registry may speak plain HTTP. */
  public boolean isOnLoopback() {
    return host.matches("(localhost|127(\\.\\d{1,3}){3})(:\\d+)?");
  }

  /** As skopeo takes it, which is with a digest or a tag but not both. */
  public String source() {
    return "docker://" + host + "/" + path + (digest.isEmpty() ? ":" + tag : "@" + digest);
  }
}
