package squall.core.model;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.Hashing;
import squall.api.ImageName;
import squall.api.JobSpec;
import squall.api.StoreNeeds;
import squall.core.proto.Shape;

/** What a job needs of a machine, and of the cluster. */
public final class Shapes {
  private Shapes() {}

  public static Shape of(JobSpec spec) {
    return Shape.newBuilder()
        .setSlots(Math.max(1, spec.getSlots()))
        .setMemoryMib(spec.getMemoryMib())
        .putAllRequire(spec.getRequireMap())
        .addAllSecrets(spec.getSecretsList())
        .putAllUse(spec.getUseMap())
        .setPool(spec.getPool())
        .setFiles(StoreNeeds.any(spec))
        .setImage(!spec.getImage().isEmpty())
        .setReports(spec.getReportsCount() > 0)
        .setWatched(
            spec.getSilenceMs() != 0
                || !spec.getOnTimeoutScript().isEmpty()
                || spec.getMemoryUpToMib() != 0)
        .setSetupKey(setupKey(spec))
        .build();
  }

  /** Whether such a job cannot start without the cluster's store. */
  public static boolean needsStore(Shape shape) {
    return shape.getFiles() || shape.getStoredCheckpoint();
  }

  /** Whether a machine must prepare something before it can run such a job. */
  public static boolean hasSetup(JobSpec spec) {
    return !spec.getSetupScript().isEmpty() || !spec.getImage().isEmpty();
  }

  /** One of 256 keys that each stand for many. A machine avoids a group if it avoids any of it. */
  public static String setupGroup(String setupKey) {
    return setupKey.substring(0, Math.min(2, setupKey.length()));
  }

  /** What tells a sweep's images apart once a row is filled in. Empty if it has only one. */
  public static String imageTemplate(JobSpec spec) {
    String image = spec.getImage();
    String template =
        spec.getInputsList().stream()
            .filter(input -> ImageName.isArchive(image, input.getName()))
            .map(input -> image + "\0" + input.getJob() + "/" + input.getPath())
            .findFirst()
            .orElse("");
    return template.contains("{") ? template : "";
  }

  /** For the rows of a sweep whose {@link #imageTemplate} gives this. */
  public static String setupKey(String ofSweep, String image) {
    return Hashing.sha256().hashString(ofSweep + image, UTF_8).toString().substring(0, 32);
  }

  /** Jobs share one run of a setup script only if it would see the same inputs for each. */
  public static String setupKey(JobSpec spec) {
    if (!hasSetup(spec)) {
      return "";
    }
    var hasher = Hashing.sha256().newHasher();
    hasher.putString(spec.getSetupScript(), UTF_8).putByte((byte) 0);
    hasher.putString(spec.getFilesDigest(), UTF_8).putByte((byte) 0);
    spec.getSecretsList().forEach(name -> hasher.putString(name, UTF_8).putByte((byte) 0));
    spec.getEnvMap().entrySet().stream()
        .map(variable -> variable.getKey() + "=" + variable.getValue())
        .sorted()
        .forEach(variable -> hasher.putString(variable, UTF_8).putByte((byte) 0));
    if (!spec.getImage().isEmpty()) {
      hasher.putByte((byte) 0).putString(spec.getImage(), UTF_8);
      spec.getInputsList().stream()
          .filter(input -> ImageName.isArchive(spec.getImage(), input.getName()))
          .map(input -> input.getFiles().getSha256() + input.getJob() + "/" + input.getPath())
          .forEach(archive -> hasher.putByte((byte) 0).putString(archive, UTF_8));
    }
    return hasher.hash().toString().substring(0, 32);
  }

  /** Whether its leases only record a failure, and come with a command that only fails. */
  public static boolean runsNothing(Shape shape) {
    return shape.getPlacement().getRecords() && shape.getPlacement().getAnyWorker();
  }
}
