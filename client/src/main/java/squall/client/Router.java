package squall.client;

import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import squall.api.JobRequest;
import squall.api.Leaders;
import squall.api.SubmitRequest;

/**
 * Sends a busy client's submissions and reads straight to their partitions' leaders. It uses only
 * the URLs that the client was given, so a client behind a balancer stays there. No call waits for
 * it: a leader is used only once it has been heard. Used only on the client's thread.
 */
final class Router {
  /** A connection repays its handshake only if this many calls want it within the time below. */
  static final int WORTHWHILE_CALLS = 16;

  private static final long WORTHWHILE_WITHIN_NANOS = TimeUnit.SECONDS.toNanos(40);

  /** Longer than it takes the others to notice that a leader is gone. */
  private static final long DOUBT_NANOS = TimeUnit.SECONDS.toNanos(1);

  private final Map<String, Way> ways = new HashMap<>();
  private Leaders leaders = Leaders.UNKNOWN;
  private Set<String> well = new HashSet<>();
  private int calls;

  Router(List<Server> given) {
    given.forEach(server -> ways.put(server.url().toString(), new Way(server)));
  }

  /** Takes a small submission or the read of a job. */
  Optional<Server> leaderFor(Object request) {
    calls = Math.min(calls + 1, WORTHWHILE_CALLS);
    Way way =
        ways.get(
            request instanceof SubmitRequest submit
                ? leaders.ofKey(submit.getKey())
                : leaders.ofJob(((JobRequest) request).getId()));
    return way != null && way.isOpen() ? Optional.of(way.server) : Optional.empty();
  }

  /** Such a call is about to go to this server, whose answer may bring the leaders. */
  void using(Server server) {
    if (calls == WORTHWHILE_CALLS && ways.size() > 1) {
      server.channel().askForLeaders(this::hear);
    }
  }

  void hear(Leaders heard) {
    leaders = heard;
    well = new HashSet<>(heard.servers());
  }

  /**
   * Whether it led any partition, when the leaders were last told, and has let no call down since.
   */
  boolean seemsWell(Server server) {
    return well.contains(server.url().toString());
  }

  /** A server that is nearly full tells quiet clients only which servers are well. */
  boolean areConnectionsScarce() {
    return leaders.urls().isEmpty() && !leaders.servers().isEmpty();
  }

  /** It has let a call down, and gets no more until it has been heard again. */
  void doubt(Server server) {
    well.remove(server.url().toString());
    Way way = ways.get(server.url().toString());
    if (way != null) {
      way.doubtedUntilNanos = System.nanoTime() + DOUBT_NANOS;
      way.greetAtNanos = way.doubtedUntilNanos;
    }
  }

  private static final class Way {
    final Server server;
    long doubtedUntilNanos = System.nanoTime();
    long greetAtNanos = doubtedUntilNanos;
    long wantedSinceNanos = System.nanoTime();
    int wanted;

    Way(Server server) {
      this.server = server;
    }

    /** If not, and enough calls have wanted it, the server is greeted in the background. */
    boolean isOpen() {
      if (server.isConnected()
          && server.channel().heardNanos() - doubtedUntilNanos >= 0
          && !server.asksToBeAvoided()) {
        return true;
      }
      long now = System.nanoTime();
      if (now - wantedSinceNanos > WORTHWHILE_WITHIN_NANOS) {
        wantedSinceNanos = now;
        wanted = 0;
      }
      if (++wanted >= WORTHWHILE_CALLS && now - greetAtNanos >= 0) {
        wanted = 0;
        greetAtNanos = now + DOUBT_NANOS;
        server.channel().greet();
      }
      return false;
    }
  }
}
