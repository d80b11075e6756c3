package squall.worker.linux;

import static squall.worker.linux.Namespaces.MS_BIND;
import static squall.worker.linux.Namespaces.MS_NOSUID_NODEV_NOEXEC;
import static squall.worker.linux.Namespaces.MS_RDONLY;
import static squall.worker.linux.Namespaces.MS_REMOUNT;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;

/** Mounts in the worker's own namespace, which other programs of the machine see too. */
public final class Mounts {
  private static final int MS_PRIVATE = 0x40000;
  private static final int MNT_DETACH = 2;

  private Mounts() {}

  /**
   * Makes a folder read-only at its own path, and writable at another.
   *
   * @param opened that folder
   * @param entrance an empty folder, which becomes the way in
   */
  public static void moveAccess(Path folder, Descriptor opened, Path entrance) throws IOException {
    // Other namespaces get a copy of a new mount, but no later change of it. So the cover is
    // read-only before it is placed.
    Path draft = Files.createDirectory(entrance.resolve("draft"));
    mount(folder, draft, MS_BIND);
    try {
      mount(draft, draft, MS_PRIVATE);
      mount(draft, draft, MS_REMOUNT | MS_BIND | MS_RDONLY | MS_NOSUID_NODEV_NOEXEC);
      mount(draft, folder, MS_BIND);
    } finally {
      unmount(draft);
    }
    Files.delete(draft);
    // The descriptor still leads to what lies beneath the cover.
    mount(Path.of("/proc/self/fd/" + opened.number()), entrance, MS_BIND);
    mount(entrance, entrance, MS_PRIVATE);
  }

  /**
   * Whether it lies on a one-way copy of another namespace's mount, as in a service that systemd
   * has sandboxed. A mount that is made on it never shows there.
   */
  public static boolean isOnOneWayCopy(Descriptor opened) throws IOException {
    String id =
        Files.readAllLines(Path.of("/proc/self/fdinfo/" + opened.number())).stream()
            .filter(line -> line.startsWith("mnt_id:"))
            .map(line -> line.substring("mnt_id:".length()).strip())
            .findFirst()
            .orElse("");
    return Processes.read("/proc/self/mountinfo")
        .lines()
        .map(line -> List.of(line.split(" ", -1)))
        .filter(fields -> fields.getFirst().equals(id))
        .flatMap(fields -> fields.subList(0, fields.indexOf("-")).stream())
        .anyMatch(field -> field.matches("master:\\d+"));
  }

  private static void mount(Path source, Path target, int flags) throws IOException {
    try (Arena arena = Arena.ofConfined()) {
      Libc.MOUNT.checked(text(arena, source), text(arena, target), 0, flags, 0);
    }
  }

  private static void unmount(Path target) throws IOException {
    try (Arena arena = Arena.ofConfined()) {
      Libc.UMOUNT2.checked(text(arena, target), MNT_DETACH);
    }
  }

  private static long text(Arena arena, Path path) {
    return arena.allocateFrom(path.toString()).address();
  }
}
