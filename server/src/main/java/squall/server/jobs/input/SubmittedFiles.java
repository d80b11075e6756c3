package squall.server.jobs.input;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Comparator.comparing;
import static squall.server.call.Refusal.Kind.INVALID;
import static squall.server.jobs.input.Checks.quote;

import com.google.common.base.Splitter;
import com.google.common.hash.Hashing;
import com.google.protobuf.ByteString;
import java.util.List;
import java.util.TreeSet;
import squall.api.File;
import squall.api.FileTimes;
import squall.api.Files;
import squall.api.FolderTime;
import squall.api.JobSpec;
import squall.api.Limits;
import squall.api.ShippedPaths;
import squall.core.proto.NewBatch;
import squall.core.proto.Submit;

/**
 * The files of a submission, checked and sorted by path.
 *
 * @param bytes a serialized {@link Files}
 * @param digest its SHA-256 in hex, without their times and inherited data; empty with no files
 */
public record SubmittedFiles(ByteString bytes, String digest) {
  private static final SubmittedFiles NONE = new SubmittedFiles(ByteString.EMPTY, "");
  private static final int MAX_FILES = 1_000;
  private static final int MAX_PATH_BYTES = 1_024;
  private static final int MAX_PART_BYTES = 255;

  public static SubmittedFiles of(Files files) {
    if (files.getFilesCount() + files.getFoldersCount() == 0) {
      return NONE;
    }
    List<String> paths = ShippedPaths.of(files);
    Checks.atMost("Files in one submission", paths.size(), MAX_FILES);
    List<File> sorted = files.getFilesList().stream().sorted(comparing(File::getPath)).toList();
    long size = sorted.stream().mapToLong(file -> file.getData().size()).sum();
    Checks.atMost("Bytes of files (give larger ones as inputs)", size, Limits.FILES_BYTES);
    checkPaths(paths);
    List<String> folders = files.getFoldersList().stream().sorted().toList();
    List<FolderTime> times =
        files.getFolderTimesList().stream().sorted(comparing(FolderTime::getPath)).toList();
    long timeBytes = Files.newBuilder().addAllFolderTimes(times).build().getSerializedSize();
    Checks.atMost("Bytes in the paths of folders", timeBytes, Limits.FILES_BYTES);
    Files standard =
        Files.newBuilder()
            .addAllFiles(sorted)
            .addAllFolders(folders)
            .addAllFolderTimes(times)
            .build();
    return new SubmittedFiles(
        standard.toByteString(), sha256(FileTimes.without(standard).toByteString()));
  }

  /** Comes after a call's own digest, since a repeat may find the same files with other times. */
  public static Submit withTimedDigest(Submit submit) {
    if (submit.getFiles().isEmpty()) {
      return submit;
    }
    String digest = sha256(submit.getFiles());
    Submit.Builder timed = submit.toBuilder();
    for (NewBatch.Builder batch : timed.getBatchesBuilderList()) {
      JobSpec.Builder spec = batch.getHeaderBuilder().getSpecBuilder();
      spec.setTimedFilesDigest(digest.equals(spec.getFilesDigest()) ? "" : digest);
    }
    return timed.build();
  }

  private static String sha256(ByteString bytes) {
    return Hashing.sha256().hashBytes(bytes.asReadOnlyByteBuffer()).toString();
  }

  public static void checkPaths(List<String> given) {
    TreeSet<String> paths = new TreeSet<>();
    for (String path : given) {
      checkPath(path);
      if (!paths.add(path)) {
        throw INVALID.because("Two files have the path " + quote(path) + ".");
      }
    }
    for (String path : paths) {
      String inside = paths.ceiling(path + "/");
      if (inside != null && inside.startsWith(path + "/")) {
        throw INVALID.because(quote(path) + " is both a file and the folder of another file.");
      }
    }
  }

  public static void checkPath(String path) {
    Checks.atMost("Bytes in a file's path", path.getBytes(UTF_8).length, MAX_PATH_BYTES);
    checkParts(path);
  }

  public static void checkParts(String path) {
    Checks.noNul("a file's path", path);
    for (String part : Splitter.on('/').split(path)) {
      if (part.isEmpty() || part.equals(".") || part.equals("..")) {
        throw INVALID.because(
            "A file's path must be relative, with no empty part, . or .., unlike "
                + quote(path)
                + ".");
      }
      Checks.atMost("Bytes in a file's name", part.getBytes(UTF_8).length, MAX_PART_BYTES);
    }
  }
}
