package squall.server.call;

import java.util.function.LongConsumer;
import squall.platform.Loop;

/**
 * A thread that reads sockets, and on which a service may carry their calls out.
 *
 * @param restUntil is told a time until which a call that arrives need not wake the loop. Tasks and
 *     timers still do. Only its own tasks may call it
 * @param number among the workers' loops, or {@link #OF_CALLERS}
 */
public record SocketLoop(Loop loop, LongConsumer restUntil, int number) {
  /** The number of a loop that has callers, though it may have some workers too. */
  public static final int OF_CALLERS = -1;

  public SocketLoop(Loop loop, LongConsumer restUntil) {
    this(loop, restUntil, OF_CALLERS);
  }

  /** For a loop that has no sockets to leave unread. */
  public static SocketLoop alwaysAwake(Loop loop) {
    return new SocketLoop(loop, _ -> {});
  }
}
