package squall.worker.notice;

import java.io.IOException;
import java.net.URI;
import java.time.Duration;
import java.util.Optional;
import java.util.function.Consumer;

/** Asks a cloud every second, on a thread of its own, whether it is taking this machine back. */
public final class NoticeWatcher {
  private static final Duration PERIOD = Duration.ofSeconds(1);

  private final NoticeSource source;
  private final Consumer<Duration> onNotice;
  private final Consumer<String> log;
  private boolean blind;

  private NoticeWatcher(NoticeSource source, Consumer<Duration> onNotice, Consumer<String> log) {
    this.source = source;
    this.onNotice = onNotice;
    this.log = log;
  }

  /**
   * Watches for as long as the process lives.
   *
   * @param onNotice told the time that is left, again each second while the notice stands
   */
  public static void start(
      Cloud cloud, URI base, Consumer<Duration> onNotice, Consumer<String> log) {
    NoticeWatcher watcher = new NoticeWatcher(cloud.source(base), onNotice, log);
    Thread.ofPlatform().name("squall-notices").daemon().start(watcher::watch);
  }

  private void watch() {
    try {
      while (true) {
        ask().ifPresent(onNotice);
        Thread.sleep(PERIOD);
      }
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
    }
  }

  /** An error is neither a notice nor an all-clear. */
  private Optional<Duration> ask() {
    try {
      Optional<Duration> notice = source.ask();
      if (blind) {
        log.accept("Reclaim notices can be read again.");
      }
      blind = false;
      return notice;
    } catch (IOException | IllegalArgumentException e) {
      if (!blind) {
        log.accept("Reclaim notices cannot be read: " + e.getMessage() + ". Still asking.");
      }
      blind = true;
      return Optional.empty();
    }
  }
}
