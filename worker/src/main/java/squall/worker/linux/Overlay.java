package squall.worker.linux;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.RandomAccessFile;
import java.lang.foreign.Arena;
import java.nio.file.Path;

/**
 * Shows a process shared files with times of its own. Each file gets a <i>stub</i>, which has its
 * name, size, mode and time but takes no block. The kernel's overlay file system then reads the
 * shared file's bytes through the stub. See journal/input-times.md.
 */
public enum Overlay {
  /** For the machine's root, from Linux 4.19 on. */
  TRUSTED("trusted.overlay.", "lowerdir=%s:%s,metacopy=on"),

  /** For any user, from Linux 6.16 on. */
  USER("user.overlay.", "lowerdir=%s::%s,userxattr");

  private static final int MNT_DETACH = 2;

  /**
   * The stubs of a file or folder.
   *
   * @param path has the same name as that has. Each lies in a folder that holds nothing else
   */
  public record Stubs(Overlay overlay, Path path) {
    /** Adds the steps that show {@code shared} at a place, through these. */
    void mount(ChildSteps steps, Path shared, Path place) throws IOException {
      Path layer = path.resolveSibling("");
      long point = steps.text(layer.toString());
      long type = steps.text("overlay");
      long options = steps.text(overlay.options.formatted(layer, shared.resolveSibling("")));
      steps.add(SystemCall.MOUNT, type, point, type, Namespaces.MS_RDONLY, options);
      ImageRoot.bind(steps, path, place);
      steps.add(SystemCall.UMOUNT2, point, MNT_DETACH);
    }
  }

  private final String attributes;
  private final String options;

  Overlay(String attributes, String options) {
    this.attributes = attributes;
    this.options = options;
  }

  /** Makes the stub for the file of this size that lies at the same place in the shared folder. */
  public void writeStub(Path layer, Path stub, long bytes) throws IOException {
    try (var file = new RandomAccessFile(stub.toFile(), "rw")) {
      file.setLength(bytes);
    }
    set(stub, "metacopy", "");
    if (this == USER) {
      set(stub, "redirect", "/" + layer.relativize(stub));
    }
  }

  private void set(Path file, String attribute, String value) throws IOException {
    try (Arena arena = Arena.ofConfined()) {
      Libc.SETXATTR.checked(
          arena.allocateFrom(file.toString()).address(),
          arena.allocateFrom(attributes + attribute).address(),
          arena.allocateFrom(value).address(),
          value.getBytes(UTF_8).length);
    }
  }
}
