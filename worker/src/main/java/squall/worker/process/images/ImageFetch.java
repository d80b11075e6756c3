package squall.worker.process.images;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import squall.api.ImageName;
import squall.worker.linux.SpawnRequest;
import squall.worker.process.confinement.Confinement;
import squall.worker.process.confinement.JobUser;
import squall.worker.process.inputs.JobInputs;
import squall.worker.process.inputs.SetupCache;

/**
 * Fetches an image with skopeo, which checks its digests and signatures, and unpacks it with umoci.
 * They run as the worker, with its registry's keys. See journal/images.md.
 */
public record ImageFetch(String key, String source, boolean plainHttp, JobUser user)
    implements SetupCache.Recipe {
  /**
   * Skopeo refuses to work with no signature policy, so it is excused only if the machine has none.
   * It waits for ever on a connection that stalls. Not every umoci reads layers in zstd.
   */
  private static final String SCRIPT =
      """
      set -e
      policy=--insecure-policy
      for config in /usr/share /etc "$HOME/.config" "${XDG_CONFIG_HOME:-$HOME/.config}"; do
        file=$config/containers/policy.json
        if [ -e "$file" ] || [ -L "$file" ]; then policy=--policy=$file; fi
      done
      skopeo "$policy" --tmpdir "$2" copy --quiet --retry-times 3 --remove-signatures \
        --dest-compress-format gzip --src-tls-verify="$3" "$1" "oci:$2/image:it" &
      size= idle=0
      while kill -0 $! 2>/dev/null; do
        sleep 0.2
        last=$size size=$(du -sk "$2" 2>/dev/null || true)
        [ "$size" = "$last" ] && idle=$((idle + 1)) || idle=0
        [ $idle -lt 300 ] || { echo "No byte of the image has come for a minute."; kill -9 $!; exit 1; }
      done
      wait $!
      skopeo inspect "oci:$2/image:it" > facts.json
      umoci raw unpack --rootless --image "$2/image:it" root
      chmod 755 root
      [ "$4" = false ] || chmod -R a+rX root
      """;

  private static final List<String> TOOLS = List.of("skopeo", "umoci");

  public static ImageFetch of(String image, JobInputs inputs, JobUser user) {
    if (image.startsWith(ImageName.ARCHIVE)) {
      String input = image.substring(ImageName.ARCHIVE.length());
      String key = ImageName.ARCHIVE + inputs.digests().get(input);
      return new ImageFetch(key, ImageName.ARCHIVE + inputs.cached(input), false, user);
    }
    ImageName name = ImageName.parse(image);
    return new ImageFetch(name.source(), name.source(), name.isOnLoopback(), user);
  }

  /** Why a worker with this folder can run no image, or nothing if it can. */
  public static Optional<String> obstacle(Confinement confinement, Path folder) {
    if (!confinement.canHideMachine()) {
      return Optional.of("they need jobs to be wholly confined");
    }
    if (folder.startsWith("/dev")) {
      return Optional.of("they need a --work-dir outside /dev");
    }
    return TOOLS.stream().allMatch(SpawnRequest::isOnChoresPath)
        ? Optional.empty()
        : Optional.of("they need the programs skopeo and umoci");
  }

  @Override
  public String name() {
    return "the image's fetch";
  }

  /** Only the worker may enter, since an image's programs may be set to run as their owner. */
  @Override
  public void layOut(Path folder, Path tmp) throws IOException {
    var closed = PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rwx------"));
    Files.createDirectory(folder, closed);
    Files.createDirectory(tmp, closed);
  }

  @Override
  public SpawnRequest command(Path folder, Path tmp) {
    // All that is unpacked is the worker's, so another user must be given what the owner has.
    boolean opened = user instanceof JobUser.Other;
    SpawnRequest chore =
        SpawnRequest.chore(SCRIPT, source, tmp.toString(), "" + !plainHttp, "" + opened);
    Map<String, String> variables = new HashMap<>(System.getenv());
    variables.putAll(chore.environment());
    return new SpawnRequest(chore.arguments(), variables, folder);
  }

  @Override
  public void finish(Path folder) throws IOException {
    ImageAccounts.add(Image.in(folder).root(), user);
  }
}
