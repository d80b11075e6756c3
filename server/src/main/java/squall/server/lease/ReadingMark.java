package squall.server.lease;

import java.util.Set;
import java.util.concurrent.CopyOnWriteArraySet;
import java.util.concurrent.Executor;
import squall.platform.Loop;
import squall.server.call.SocketLoop;

/**
 * Knows up to what time this server has heard all that its workers sent, so that it never takes its
 * own delay for their silence. It sends a mark along the way that their messages take: through each
 * loop that reads their sockets, and then the mailbox. The front's loop owns it.
 */
final class ReadingMark {
  private static final int EVERY_MS = 500;

  /** While marks take no longer than this, the server counts as up to date. */
  private static final int PROMPT_MS = 100;

  /** A loop reads its sockets between two turns, though a crowd of them may take more than one. */
  private static final int TURNS = 3;

  private final Loop loop;
  private final Executor mailbox;
  private final Set<SocketLoop> readers = new CopyOnWriteArraySet<>();
  private volatile long passedMs;
  private int awaited;

  ReadingMark(Loop loop, Executor mailbox) {
    this.loop = loop;
    this.mailbox = mailbox;
    passedMs = loop.nowMs();
    loop.execute(this::send);
  }

  /** Any thread may call. */
  void watch(SocketLoop reader) {
    readers.add(reader);
  }

  /** The time by which to judge who is late. It is now, unless this server is behind. */
  long heardUntilMs() {
    return loop.nowMs() - behindMs();
  }

  /** Any thread may ask. */
  long behindMs() {
    return Math.max(0, loop.nowMs() - passedMs - EVERY_MS - PROMPT_MS);
  }

  private void send() {
    long sentMs = loop.nowMs();
    Runnable arrive = () -> mailbox.execute(() -> arrived(sentMs));
    awaited = 1;
    for (SocketLoop reader : readers) {
      awaited++;
      reader.loop().execute(() -> afterTurns(reader.loop(), TURNS, arrive));
    }
    arrive.run();
  }

  private static void afterTurns(Loop reader, int turns, Runnable then) {
    reader.schedule(1, turns == 1 ? then : () -> afterTurns(reader, turns - 1, then));
  }

  private void arrived(long sentMs) {
    if (--awaited == 0) {
      passedMs = sentMs;
      loop.schedule(Math.max(0, sentMs + EVERY_MS - loop.nowMs()), this::send);
    }
  }
}
