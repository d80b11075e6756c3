package squall.server.partition;

import com.google.common.hash.Hashing;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import squall.core.model.EntryLayout;
import squall.core.proto.Commands;
import squall.core.proto.RollCall;
import squall.platform.Loop;
import squall.replication.Answer;
import squall.replication.ReplicatedStateMachine.Leadership;

/**
 * Writes the voters' continuity IDs to a partition's log, at the start of one term of leadership
 * and whenever they change. One roll call is in flight at a time, so they arrive in order.
 */
final class RollCaller {
  private final Leadership leadership;
  private final Loop loop;
  private final long calledInTerm;
  private @Nullable Map<String, Long> unsent;
  private boolean inFlight;
  private boolean first = true;

  /** {@code calledInTerm} is the term of the last roll call in the log. */
  RollCaller(Leadership leadership, Loop loop, long calledInTerm) {
    this.calledInTerm = calledInTerm;
    this.leadership = leadership;
    this.loop = loop;
  }

  void start() {
    leadership.watchContinuity(
        ids -> {
          unsent = ids;
          sendIfDue();
        });
  }

  /** Also called ahead of others' commands, since any but the term's first may be refused. */
  void sendIfDue() {
    Map<String, Long> ids = unsent;
    if (ids == null || inFlight) {
      return;
    }
    unsent = null;
    inFlight = true;
    Commands.Builder commands = Commands.newBuilder().setWallMs(loop.wallMs());
    RollCall.Builder call = commands.getRollCallBuilder().putAllVoters(ids);
    if (first) {
      // A snapshot of the machine's memory holds the generator's state too.
      call.setSeed(
          loop.random().nextLong() ^ Hashing.murmur3_128().hashLong(loop.machineMs()).asLong());
      call.setTerm(leadership.term()).setMembersTerm(leadership.membersTerm());
      call.setOnTrust(leadership.trustedSince(calledInTerm)).setLossTerm(leadership.lossTerm());
    }
    leadership.propose(
        EntryLayout.encode(commands.build(), List.of()), answer -> answered(ids, answer));
  }

  private void answered(Map<String, Long> ids, Answer answer) {
    inFlight = false;
    if (answer instanceof Answer.Value) {
      first = false;
      sendIfDue();
    } else if (unsent == null) {
      unsent = ids;
    }
  }
}
