package squall.worker.files;

import static java.nio.file.LinkOption.NOFOLLOW_LINKS;

import java.io.IOException;
import java.nio.file.AccessDeniedException;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import squall.worker.linux.ImageRoot;

/**
 * Follows paths as a job does. Where a confined job sees an input, the worker sees only the empty
 * file or folder that it is mounted on, which the job may have moved.
 *
 * @param mounts the inputs, by the file keys of what they are mounted on
 * @param imageAttempt the attempt's folder, if the job runs in an image, and so has a /tmp of its
 *     own
 */
record JobPaths(Map<Object, Path> mounts, @Nullable Path imageAttempt) {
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

  /** Whether a name leads to where a job in an image saw something that the worker cannot. */
  boolean leadsOutOfSight(Place folder, Path name) throws IOException {
    if (imageAttempt == null) {
      return false;
    }
    Path end;
    try {
      end = new Walk().follow(folder, name).real();
    } catch (FileSystemException e) {
      end = Path.of(String.valueOf(e.getFile()));
    }
    return end.startsWith(ImageRoot.IN_MEMORY)
        || (isTemporary(end) && imageAttempt.startsWith(end));
  }

  private static boolean isTemporary(Path real) {
    return ImageRoot.TEMPORARY.stream().anyMatch(real::startsWith);
  }

  /** The worker's own folder may lie in the machine's /tmp, and the job then sees it there. */
  private Path onMachine(Place folder, Path name) {
    Path real = folder.real().resolve(name);
    if (imageAttempt == null || folder.input() != null || !isTemporary(real)) {
      return folder.onMachine().resolve(name);
    }
    Path workers = imageAttempt.resolveSibling("");
    if (real.startsWith(workers) || workers.startsWith(real)) {
      return real;
    }
    // An image may make one of these a link to the other, so the job's file may be in either.
    String top = ImageRoot.temporariesOf(imageAttempt).toString();
    Path rest =
        ImageRoot.TEMPORARY.stream()
            .filter(real::startsWith)
            .findAny()
            .orElseThrow()
            .relativize(real);
    return Stream.concat(Stream.of(real), ImageRoot.TEMPORARY.stream().map(it -> it.resolve(rest)))
        .map(path -> Path.of(top + path))
        .filter(path -> Files.exists(path, NOFOLLOW_LINKS))
        .findFirst()
        .orElse(Path.of(top + real));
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
      Path real = folder.real().resolve(name);
      if (name.toString().equals(".") || name.toString().equals("..")) {
        var _ = facts(folder.onMachine().resolve(name)); // It fails unless that is a folder.
        return follow(folder, real.normalize());
      }
      Path onMachine = onMachine(folder, name);
      BasicFileAttributes facts = facts(onMachine);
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
