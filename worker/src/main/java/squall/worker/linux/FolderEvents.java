package squall.worker.linux;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/**
 * Tells what happens to a file. Java's WatchService does not tell a rename from a new file. Lives
 * on an event loop.
 */
public final class FolderEvents implements AutoCloseable {
  private static final int ENOSPC = 28;

  /** A file that has been replaced is no longer the one that is watched. */
  private static final int IN_EXCL_UNLINK = 0x4000000;

  private static final int IN_ATTRIB = 0x4;
  private static final int IN_MOVED_FROM = 0x40;
  private static final int IN_DONT_FOLLOW = 0x2000000;
  private static final int IN_MASK_ADD = 0x20000000;

  /** What happened to a file. */
  public enum Event {
    CREATED(0x100),
    WRITTEN(0x2),
    RENAMED_ONTO(0x80),
    /** Anything may have: the kernel's queue was full. */
    UNKNOWN(0x4000);

    private final int mask;

    Event(int mask) {
      this.mask = mask;
    }
  }

  private static final int ALL = Arrays.stream(Event.values()).mapToInt(event -> event.mask).sum();

  /** The names that it is about start with {@code prefix}. Each ends with a NUL. */
  private record Watch(String prefix, Consumer<Event> listener) {}

  private final Descriptor inotify;
  private final Map<Integer, Watch> watches = new HashMap<>();
  private final byte[] buffer = new byte[8 << 10];

  public FolderEvents(EventLoop loop) throws IOException {
    int number = Libc.INOTIFY_INIT1.call(Libc.O_NONBLOCK | Libc.O_CLOEXEC);
    if (number < 0) {
      throw new IOException(
          "Files cannot be watched (%s). Raise the sysctl fs.inotify.max_user_instances."
              .formatted(Libc.describe(Libc.errno())));
    }
    inotify = new Descriptor(number);
    loop.watch(inotify, this::catchUp);
  }

  /** Watches one file in a folder of its own. Running the result ends the watch. */
  public Runnable watch(Path file, Consumer<Event> listener) throws IOException {
    Watch watch = new Watch(file.getFileName() + "\0", listener);
    return watch(file.resolveSibling(""), ALL | IN_MOVED_FROM, watch);
  }

  /**
   * The kernel merges like events that follow each other unread. This puts another between two
   * renames, if the first replaces one of these files or the second comes from one of these
   * folders. It lasts until they are removed.
   */
  public void keepRenamesApart(List<Path> paths) {
    try (Arena arena = Arena.ofConfined()) {
      for (Path path : paths) {
        int mask = IN_ATTRIB | IN_MOVED_FROM | IN_DONT_FOLLOW | IN_MASK_ADD;
        long name = arena.allocateFrom(path.toString()).address();
        Libc.INOTIFY_ADD_WATCH.call(inotify.number(), name, mask);
      }
    }
  }

  /** Tells, for good, whenever a file is created in a folder or moved there. */
  public void watchNewNames(Path folder, Runnable listener) throws IOException {
    var _ =
        watch(
            folder,
            Event.CREATED.mask | Event.RENAMED_ONTO.mask,
            new Watch("", _ -> listener.run()));
  }

  private Runnable watch(Path folder, int mask, Watch watch) throws IOException {
    try (Arena arena = Arena.ofConfined()) {
      long path = arena.allocateFrom(folder.toString()).address();
      int id = Libc.INOTIFY_ADD_WATCH.call(inotify.number(), path, mask | IN_EXCL_UNLINK);
      if (id < 0) {
        int errno = Libc.errno();
        throw new IOException(
            errno == ENOSPC
                ? "no inotify watch is left. Raise the sysctl fs.inotify.max_user_watches"
                : "inotify_add_watch: " + Libc.describe(errno));
      }
      watches.put(id, watch);
      return () -> {
        watches.remove(id);
        Libc.INOTIFY_RM_WATCH.call(inotify.number(), id);
      };
    }
  }

  /** Delivers every event that has happened so far. */
  public void catchUp() {
    for (int count; (count = inotify.read(buffer)) > 0; ) {
      ByteBuffer events = ByteBuffer.wrap(buffer, 0, count).order(ByteOrder.nativeOrder());
      while (events.hasRemaining()) {
        deliver(events);
      }
    }
  }

  private void deliver(ByteBuffer events) {
    Watch watch = watches.get(events.getInt());
    int mask = events.getInt();
    int _ = events.getInt();
    byte[] paddedName = new byte[events.getInt()];
    events.get(paddedName);
    if ((mask & Event.UNKNOWN.mask) != 0) {
      watches.values().forEach(each -> each.listener().accept(Event.UNKNOWN));
    } else if (watch != null && new String(paddedName, UTF_8).startsWith(watch.prefix())) {
      for (Event event : Event.values()) {
        if ((mask & event.mask) != 0) {
          watch.listener().accept(event);
        }
      }
    }
  }

  @Override
  public void close() {
    inotify.close();
  }
}
