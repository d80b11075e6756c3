package squall.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.Hashing;
import java.io.IOException;
import squall.api.ImageName;

/** Pins images, so that all of a submission's jobs and reruns get the same one. */
public final class Images {
  private Images() {}

  /**
   * Adds to {@code HOST/NAME:TAG} the digest that its registry gives for it now. That takes the
   * program skopeo, which uses the keys of {@code docker login}. A name with a digest is kept.
   */
  public static String pin(String image) throws IOException {
    ImageName name = ImageName.parse(image);
    if (!name.digest().isEmpty()) {
      return image;
    }
    Process skopeo = inspect(name);
    byte[] manifest = skopeo.getInputStream().readAllBytes();
    String said = new String(skopeo.getErrorStream().readAllBytes(), UTF_8);
    if (skopeo.onExit().join().exitValue() != 0) {
      String cause = said.strip().replaceFirst("(?s).*msg=\"(.*)\"", "$1").replace("\\\"", "'");
      throw new IOException("The image %s could not be found: %s".formatted(image, cause));
    }
    return image + "@sha256:" + Hashing.sha256().hashBytes(manifest);
  }

  private static Process inspect(ImageName name) throws IOException {
    String verify = "--tls-verify=" + !name.isOnLoopback();
    try {
      return new ProcessBuilder(
              "skopeo", "--command-timeout=60s", "inspect", "--raw", verify, name.source())
          .start();
    } catch (IOException e) {
      throw new IOException(
          "Pinning an image's tag needs skopeo. Install it, or name the image by its digest.", e);
    }
  }
}
