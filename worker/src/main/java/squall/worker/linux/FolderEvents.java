package squall.worker.linux;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Consumer;

/**
 * Tells when a file is closed after writing, or another is renamed onto it. Java's WatchService
 * reports neither. Lives on an event loop.
 */
public final class FolderEvents implements AutoCloseable {
  private static final int ENOSPC = 28;
  private static final int IN_CLOSE_WRITE = 0x8;
  private static final int IN_MOVED_TO = 0x80;
  private static final int IN_Q_OVERFLOW = 0x4000;

  /** What happened to a file. */
  public enum Event {
    CLOSED,
    RENAMED_ONTO
  }

  private record Watch(String name, Consumer<Event> listener) {}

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
    try (Arena arena = Arena.ofConfined()) {
      long folder = arena.allocateFrom(String.valueOf(file.getParent())).address();
      int id = Libc.INOTIFY_ADD_WATCH.call(inotify.number(), folder, IN_CLOSE_WRITE | IN_MOVED_TO);
      if (id < 0) {
        int errno = Libc.errno();
        throw new IOException(
            errno == ENOSPC
                ? "no inotify watch is left. Raise the sysctl fs.inotify.max_user_watches"
                : "inotify_add_watch: " + Libc.describe(errno));
      }
      watches.put(id, new Watch(String.valueOf(file.getFileName()), listener));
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
    if ((mask & IN_Q_OVERFLOW) != 0) {
      watches.values().forEach(each -> each.listener().accept(Event.CLOSED));
    } else if (watch != null && new String(paddedName, UTF_8).startsWith(watch.name() + '\0')) {
      watch.listener().accept((mask & IN_MOVED_TO) != 0 ? Event.RENAMED_ONTO : Event.CLOSED);
    }
  }

  @Override
  public void close() {
    inotify.close();
  }
}
