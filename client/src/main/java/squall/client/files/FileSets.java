package squall.client.files;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Splitter;
import java.security.MessageDigest;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.stream.Collectors;
import squall.api.FileSet;
import squall.api.ObjectRef;
import squall.api.Result;
import squall.api.StoredFile;

/** Lists of stored files, each sorted by path. */
public final class FileSets {
  private static final Comparator<StoredFile> BY_PATH = Comparator.comparing(StoredFile::getPath);

  private FileSets() {}

  /** The SHA-256 of what sha256sum would print for them. */
  public static String digest(List<StoredFile> files) {
    MessageDigest digest = Sha256.create();
    for (StoredFile file : files) {
      String path = file.getPath().replace("\\", "\\\\").replace("\n", "\\n");
      digest.update((file.getSha256() + "  " + path + "\n").getBytes(UTF_8));
    }
    return Sha256.hex(digest);
  }

  /** What tells one input from another: that digest, and which files are executable. */
  static String digestWithModes(List<StoredFile> files) {
    String modes =
        files.stream().map(it -> it.getExecutable() ? "x" : "-").collect(Collectors.joining());
    return modes.contains("x") ? Sha256.of((digest(files) + modes).getBytes(UTF_8)) : digest(files);
  }

  public static List<StoredFile> sorted(List<StoredFile> files) {
    return files.stream().sorted(BY_PATH).toList();
  }

  public static Optional<StoredFile> file(List<StoredFile> files, String path) {
    int place = search(files, path);
    return place < 0 ? Optional.empty() : Optional.of(files.get(place));
  }

  /** What a folder holds, with paths from there. An empty one is still found. */
  public static Optional<List<StoredFile>> folder(List<StoredFile> files, String path) {
    String prefix = path + "/";
    int found = search(files, prefix);
    List<StoredFile> inside = new ArrayList<>();
    for (int i = found < 0 ? -found - 1 : found + 1;
        i < files.size() && files.get(i).getPath().startsWith(prefix);
        i++) {
      StoredFile file = files.get(i);
      inside.add(file.toBuilder().setPath(file.getPath().substring(prefix.length())).build());
    }
    return found < 0 && inside.isEmpty() ? Optional.empty() : Optional.of(inside);
  }

  /** The same files inside a folder, unless that is "". */
  public static List<StoredFile> below(String folder, List<StoredFile> files) {
    return folder.isEmpty()
        ? files
        : files.stream()
            .map(it -> it.toBuilder().setPath(folder + "/" + it.getPath()).build())
            .toList();
  }

  /** The place in a set for a path of any form. Paths that differ in meaning get different ones. */
  public static String placeOf(String path) {
    List<String> parts = new ArrayList<>(path.startsWith("/") ? List.of("(root)") : List.of());
    for (String part : Splitter.on('/').omitEmptyStrings().split(path)) {
      if (!part.equals(".")) {
        parts.add(part.equals("..") ? "(up)" : part);
      }
    }
    return String.join("/", parts);
  }

  /** A result's outputs. */
  public static FileSet of(Result result) {
    FileSet.Builder set = FileSet.newBuilder().setCount(result.getFileCount());
    return result.getFilesCount() == 0 && result.hasFileList()
        ? set.setList(result.getFileList()).build()
        : set.addAllFiles(result.getFilesList()).build();
  }

  /** A whole object, as a file with this path. */
  public static StoredFile asFile(String path, ObjectRef object) {
    return StoredFile.newBuilder()
        .setPath(path)
        .setObject(object.getName())
        .setBytes(object.getBytes())
        .setSha256(object.getSha256())
        .build();
  }

  private static int search(List<StoredFile> files, String path) {
    return Collections.binarySearch(files, StoredFile.newBuilder().setPath(path).build(), BY_PATH);
  }
}
