package squall.rig.traffic;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import squall.rig.trace.Trace;

/**
 * Status reads that go to their leaders, and move on as Squall's clients do: one that fails, or
 * waits for a second, is sent to another server as well. Its first copy follows as soon as its
 * server has answered nothing for a moment. Such a server then gets only a copy of one read each
 * second, until it answers again.
 */
final class Readers extends PooledSender {
  private static final int MAX_UNANSWERED = 50_000;
  private static final long PATIENCE_MS = 1_000;

  // As in the clients: the moment is at least this, and twice what a read usually takes.
  private static final long SILENCE_MS = 250;
  private static final long LONGEST_USUAL_MS = 300;
  private static final int TIMINGS_AVERAGED = 8;

  /** Longer than any gate allows. */
  private static final long GIVE_UP_MS = 6_000;

  private static final long NEVER = Long.MAX_VALUE;

  private static final class Read {
    final KnownJobs.Known job;
    final long dueMs;
    int server = -1;
    long sentMs;
    long againMs;
    int attempts;
    boolean ended;

    Read(KnownJobs.Known job, long dueMs) {
      this.job = job;
      this.dueMs = dueMs;
    }
  }

  private final StatusReads reads;
  private final List<Read> unanswered = new ArrayList<>();
  private final long[] answeredMs;

  /** For each server that is avoided: when it is tried next. */
  private final long[] retryMs;

  private double usualMs;

  Readers(Share share, double own) {
    super(share, _ -> Connection.Reading.FAST);
    reads = new StatusReads(share, own);
    reads.askForLeaders();
    answeredMs = new long[share.dialer().servers()];
    retryMs = new long[answeredMs.length];
    Arrays.fill(retryMs, NEVER);
  }

  @Override
  boolean send(long dueMs) {
    if (unanswered.size() >= MAX_UNANSWERED) {
      return false;
    }
    unanswered.add(new Read(reads.pick(), dueMs));
    attempt(unanswered.getLast());
    return true;
  }

  @Override
  void tick() {
    super.tick();
    long nowMs = share.nowMs();
    unanswered.removeIf(read -> read.ended);
    for (Read read : unanswered) {
      if (nowMs - read.dueMs >= GIVE_UP_MS) {
        end(read, Outcome.FAILED);
      } else if (read.attempts == 1 && isServerSilent(read, nowMs)) {
        avoid(read.server);
        attempt(read);
      } else if (nowMs >= read.againMs) {
        if (read.server >= 0 && answeredMs[read.server] <= read.sentMs) {
          avoid(read.server);
        }
        attempt(read);
      }
    }
  }

  private boolean isServerSilent(Read read, long nowMs) {
    long silentMs = nowMs - Math.max(read.sentMs, answeredMs[read.server]);
    return silentMs >= Math.max(SILENCE_MS, 2 * usualMs);
  }

  private void attempt(Read read) {
    int last = read.server;
    int leader = last < 0 ? reads.leaderOf(read.job) : -1;
    var _ =
        (leader >= 0
                && pool.offer(
                    leader, (connection, server) -> startIfWell(read, connection, server)))
            || pool.offer(
                (connection, server) -> server != last && startIfWell(read, connection, server))
            || pool.offer((connection, server) -> start(read, connection, server));
  }

  private boolean startIfWell(Read read, Connection connection, int server) {
    if (retryMs[server] == NEVER) {
      return start(read, connection, server);
    }
    if (share.nowMs() >= retryMs[server]) {
      retryMs[server] = share.nowMs() + PATIENCE_MS;
      reads.start(connection, read.job, outcome -> heard(server, outcome));
    }
    return false;
  }

  private boolean start(Read read, Connection connection, int server) {
    if (!reads.start(connection, read.job, outcome -> attemptEnded(read, server, outcome))) {
      return false;
    }
    read.attempts++;
    read.server = server;
    read.sentMs = share.nowMs();
    read.againMs = read.sentMs + PATIENCE_MS;
    return true;
  }

  private void attemptEnded(Read read, int server, Outcome outcome) {
    heard(server, outcome);
    if (outcome.isAnswer() && read.server == server) {
      long tookMs = Math.min(share.nowMs() - read.sentMs, LONGEST_USUAL_MS);
      usualMs += (tookMs - usualMs) / TIMINGS_AVERAGED;
    }
    if (outcome != Outcome.FAILED) {
      end(read, outcome);
    } else if (read.server == server) {
      read.againMs = 0;
    }
  }

  private void heard(int server, Outcome outcome) {
    if (outcome == Outcome.FAILED) {
      avoid(server);
    } else {
      answeredMs[server] = share.nowMs();
      retryMs[server] = NEVER;
    }
  }

  private void avoid(int server) {
    reads.askForLeaders();
    retryMs[server] = Math.min(retryMs[server], share.nowMs() + PATIENCE_MS);
  }

  private void end(Read read, Outcome outcome) {
    if (!read.ended) {
      read.ended = true;
      count(outcome, read.dueMs);
      if (!outcome.isAnswer() || share.nowMs() - read.dueMs >= Trace.SLOW_MS) {
        Trace.note(
            share.nowMs(),
            "read",
            read.server + 1,
            read.job.id(),
            outcome,
            read.attempts,
            read.dueMs);
      }
    }
  }
}
