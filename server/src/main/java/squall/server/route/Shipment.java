package squall.server.route;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import squall.core.Entry;
import squall.core.proto.Commands;
import squall.core.proto.Renewals;
import squall.core.proto.Replies;
import squall.core.proto.Ruling;
import squall.server.route.Command.Ask;
import squall.server.route.Command.FinishAttempt;
import squall.server.route.Command.GrantJobs;
import squall.server.route.Command.Renew;
import squall.server.route.Command.SaveCheckpoint;

/** The commands of one log entry: packs them, and hands each its part of the answer. */
final class Shipment {
  final List<Waiting> contents = new ArrayList<>();
  final long sentMs;

  /** No other shipment has it. */
  final long id;

  Shipment(long sentMs, long id) {
    this.sentMs = sentMs;
    this.id = id;
  }

  boolean hasGrants() {
    return contents.stream().anyMatch(waiting -> waiting.command instanceof GrantJobs);
  }

  ByteString encode(Commands.Builder commands) {
    Renewals.Builder renewals = Renewals.newBuilder();
    List<ByteString> checkpoints = new ArrayList<>();
    for (Waiting waiting : contents) {
      switch (waiting.command) {
        case Renew(var job, int epoch, _) ->
            renewals.addBatches(job.batch()).addIndexes(job.index()).addEpochs(epoch);
        case SaveCheckpoint(var save, var data, _) -> {
          commands.addSaves(save);
          checkpoints.add(data);
        }
        case FinishAttempt(var finish, _) -> commands.addFinishes(finish);
        case GrantJobs(var grant, _) -> commands.addGrants(grant).setShipment(id);
        case Ask ask -> commands.addOrders(ask.order());
      }
    }
    return Entry.encode(commands.setRenewals(renewals).build(), checkpoints);
  }

  void deliver(Replies replies) {
    BitSet lost = positions(replies.getLostList());
    BitSet cancelled = positions(replies.getCancelledList());
    int renewal = 0;
    int save = 0;
    int finish = 0;
    int grant = 0;
    int order = 0;
    for (Waiting waiting : contents) {
      switch (waiting.command) {
        case Renew renew -> {
          Ruling ifLost = cancelled.get(renewal) ? Ruling.RULING_CANCELLED : Ruling.RULING_STALE;
          renew.reply().answered(lost.get(renewal++) ? ifLost : Ruling.RULING_ACCEPTED);
        }
        case SaveCheckpoint report -> waiting.rule(report.reply(), replies.getSaves(save++));
        case FinishAttempt report -> waiting.rule(report.reply(), replies.getFinishes(finish++));
        case GrantJobs jobs -> jobs.reply().answered(replies.getGrants(grant++));
        case Ask ask -> ask.reply().answered(replies.getOrders(order++));
      }
    }
  }

  private static BitSet positions(List<Integer> list) {
    BitSet positions = new BitSet(0);
    list.forEach(positions::set);
    return positions;
  }
}
