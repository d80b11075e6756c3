package squall.worker.files;

import static java.nio.file.LinkOption.NOFOLLOW_LINKS;

import java.io.IOException;
import java.nio.file.AccessDeniedException;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Follows paths as a job does. Where a confined job sees an input, the worker sees only the empty
 * file or folder that it is mounted on, which the job may have moved.
 *
 * @param mounts the inputs, by the file keys of what they are mounted on
 * @param unseen folders in whose place the job had others, which went with its last process
 */
record JobPaths(Map<Object, Path> mounts, List<Path> unseen) {
  private static final Path TOP = Path.of("/");

  /** As in Linux. */
  private static final int MOST_LINKS = 40;

  /**
   * Something that is no link.
   *
   * @param real its path for the job, with no link in it
   * @param onMachine the same for the worker
   * @param input the mounted one that it lies in
   */
  record Place(Path real, Path onMachine, @Nullable Path input, BasicFileAttributes facts) {}

  /** Null if an absolute path leads nowhere. */
  @Nullable Place follow(Path path) throws IOException {
    return follow(top(), path);
  }

  /** The same for one that may start in a folder. */
  @Nullable Place follow(Place folder, Path path) throws IOException {
    try {
      return new Walk().follow(folder, path);
    } catch (AccessDeniedException e) {
      throw e;
    } catch (FileSystemException _) {
      return null;
    }
  }

  /** Whether a name leads into one of those, and not to the folders below {@code own}. */
  boolean leadsOutOfSight(Place folder, Path name, Path own) throws IOException {
    if (unseen.isEmpty()) {
      return false;
    }
    Path end;
    try {
      end = new Walk().follow(folder, name).real();
    } catch (FileSystemException e) {
      end = Path.of(String.valueOf(e.getFile()));
    }
    return !end.startsWith(own) && unseen.stream().anyMatch(end::startsWith);
  }

  private static Place top() throws IOException {
    return new Place(TOP, TOP, null, facts(TOP));
  }

  private static BasicFileAttributes facts(Path path) throws IOException {
    return Files.readAttributes(path, BasicFileAttributes.class, NOFOLLOW_LINKS);
  }

  private final class Walk {
    private int links;

    Place follow(Place folder, Path path) throws IOException {
      Place place = path.isAbsolute() ? top() : folder;
      for (Path name : path) {
        // Java leaves a link's text with its spare slashes.
        place = step(place, name.toString().endsWith("/") ? Path.of(name.toString()) : name);
      }
      return place;
    }

    private Place step(Place folder, Path name) throws IOException {
      Path onMachine = folder.onMachine().resolve(name);
      BasicFileAttributes facts = facts(onMachine);
      Path real = folder.real().resolve(name);
      if (name.toString().equals(".") || name.toString().equals("..")) {
        return follow(folder, real.normalize());
      }
      if (facts.isSymbolicLink()) {
        if (++links > MOST_LINKS) {
          throw new FileSystemException(onMachine.toString());
        }
        return follow(folder, Files.readSymbolicLink(onMachine));
      }
      Path input = mounts.get(facts.fileKey());
      return input == null
          ? new Place(real, onMachine, folder.input(), facts)
          : new Place(real, input, input, facts(input));
    }
  }
}
