package squall.cli.submit;

import java.io.IOException;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;
import squall.api.ImageName;
import squall.client.Images;

/** The image that --image names. */
final class ImageOption {
  private static final String INPUT = "image.oci.tar";

  @Option(
      names = "--image",
      paramLabel = "REF",
      order = 119,
      description =
          "Run in this OCI image: HOST/NAME:TAG, HOST/NAME@sha256:... or oci-archive:FILE.")
  private @Nullable String image;

  /** Returns its name for the job, with a tag pinned. An archive joins the inputs. */
  String resolve(InputOptions inputs) throws IOException {
    if (image == null) {
      return "";
    }
    if (!image.startsWith(ImageName.ARCHIVE)) {
      return Images.pin(image);
    }
    inputs.add(INPUT, image.substring(ImageName.ARCHIVE.length()));
    return ImageName.ARCHIVE + INPUT;
  }
}
