package squall.replication.backup;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import squall.replication.wire.ShareCall;
import squall.replication.wire.ShareReply;

/**
 * One attempt to cut all partitions at the same instant. First every leader pauses. Then each takes
 * its state and goes on, and shows that it was still paused and still led.
 *
 * <p>So at an instant between the two rounds, every entry in the cut was committed, and no answer
 * or read had shown any other. Whatever caused something in the cut is therefore in it too, whether
 * it went by notice, through a server or through a client.
 */
final class Cutter {
  /** Taking includes a save, which may wait for the disk. */
  private static final long TAKE_MS = 15_000;

  /**
   * @param sources the servers that have the cut, or none if it failed
   * @param problem why it failed
   */
  record Outcome(List<String> sources, String problem) {}

  private final ShareCalls calls;
  private final int partitions;
  private final List<String> servers;
  private final Consumer<Outcome> done;

  Cutter(ShareCalls calls, int partitions, List<String> servers, Consumer<Outcome> done) {
    this.calls = calls;
    this.partitions = partitions;
    this.servers = servers;
    this.done = done;
  }

  void start() {
    ShareCall.Builder pause = ShareCall.newBuilder().setPause(true);
    new Round(servers, "has no leader that answers promptly", this::take)
        .ask(pause, Share.PAUSE_LIMIT_MS / 2);
  }

  private void take(List<String> leaders) {
    new Round(leaders, "changed its leader, or could not save", this::succeed)
        .ask(ShareCall.newBuilder().setTake(true), TAKE_MS);
  }

  private void succeed(List<String> sources) {
    done.accept(new Outcome(sources, ""));
  }

  /** It ends once the replies name every partition, or when all are in. */
  private final class Round {
    private final List<String> asked;
    private final Consumer<List<String>> next;
    private final String whyMissing;
    private final List<String> leaders = new ArrayList<>();
    private final BitSet named = new BitSet();
    private String problem = "";
    private int replies;

    Round(List<String> asked, String whyMissing, Consumer<List<String>> next) {
      this.asked = asked;
      this.whyMissing = whyMissing;
      this.next = next;
    }

    void ask(ShareCall.Builder call, long timeoutMs) {
      asked.forEach(server -> calls.send(server, call, timeoutMs, reply -> heard(server, reply)));
    }

    private void heard(String server, @Nullable ShareReply reply) {
      if (named.cardinality() == partitions) {
        return;
      }
      if (reply != null && reply.getPartitionsCount() > 0) {
        leaders.add(server);
        reply.getPartitionsList().forEach(named::set);
      } else if (reply != null && !reply.getProblem().isEmpty()) {
        problem = "server " + server + " " + reply.getProblem();
      }
      if (named.cardinality() == partitions) {
        asked.stream().filter(other -> !leaders.contains(other)).forEach(calls::drop);
        next.accept(leaders);
      } else if (++replies == asked.size()) {
        asked.forEach(calls::drop);
        String missing = "partition " + named.nextClearBit(0) + " " + whyMissing;
        done.accept(new Outcome(List.of(), problem.isEmpty() ? missing : problem));
      }
    }
  }
}
