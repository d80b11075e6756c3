package squall.rig.servers;

import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import squall.api.FileTrees;

/** A server's disk, which may be changing while it is looked at. */
record DataFolder(Path path) {
  long bytes() {
    return entries(path.toFile()).stream().filter(File::isFile).mapToLong(File::length).sum();
  }

  long logBytes() {
    return entries(path.toFile()).stream()
        .filter(file -> file.getName().startsWith("log-"))
        .mapToLong(File::length)
        .sum();
  }

  void empty() throws IOException {
    FileTrees.delete(path);
    Files.createDirectories(path);
  }

  void replaceWith(Path copy) throws IOException {
    FileTrees.delete(path);
    Files.move(copy, path);
  }

  /**
   * Copies the folder as it is at one instant. Most is copied while the server runs, so that it has
   * to be frozen only while the files that changed meanwhile are copied again.
   */
  void copyTo(Path copy, Runnable freeze, Runnable thaw) throws IOException {
    FileTrees.delete(copy);
    Map<File, Long> settled = new HashMap<>();
    // File times are coarse, so a file that changed just now may change again unnoticed.
    long quietSinceMs = System.currentTimeMillis() - 100;
    for (File file : entries(path.toFile())) {
      long modifiedMs = file.lastModified();
      if (modifiedMs < quietSinceMs && copyOne(file, copy)) {
        settled.put(file, modifiedMs);
      }
    }
    freeze.run();
    try {
      for (File file : entries(path.toFile())) {
        Long copiedAsOfMs = settled.remove(file);
        if (copiedAsOfMs == null || copiedAsOfMs != file.lastModified()) {
          copyOne(file, copy);
        }
      }
    } finally {
      thaw.run();
    }
    for (File gone : settled.keySet()) {
      Path stale = copy.resolve(path.relativize(gone.toPath()));
      if (Files.isDirectory(stale)) {
        FileTrees.delete(stale);
      }
      Files.deleteIfExists(stale);
    }
  }

  private boolean copyOne(File file, Path copy) throws IOException {
    Path target = copy.resolve(path.relativize(file.toPath()));
    Files.createDirectories(file.isDirectory() ? target : target.resolve("..").normalize());
    try {
      if (!file.isDirectory()) {
        Files.copy(file.toPath(), target, StandardCopyOption.REPLACE_EXISTING);
      }
      return true;
    } catch (NoSuchFileException _) {
      return false;
    }
  }

  /** Unlike Files.walk, this carries on past entries that are deleted meanwhile. */
  private static List<File> entries(File folder) {
    List<File> entries = new ArrayList<>();
    File[] children = folder.listFiles();
    for (File child : children == null ? new File[0] : children) {
      entries.add(child);
      entries.addAll(entries(child));
    }
    return entries;
  }
}
