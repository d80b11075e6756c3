package squall.server.route;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import squall.api.LeaseRef;
import squall.core.model.EntryLayout;
import squall.core.proto.Commands;
import squall.core.proto.Renewals;
import squall.core.proto.Replies;
import squall.server.route.PartitionCommand.Ask;
import squall.server.route.PartitionCommand.FinishAttempt;
import squall.server.route.PartitionCommand.GrantJobs;
import squall.server.route.PartitionCommand.SaveCheckpoint;

/** The commands of one log entry: packs them, and hands each its part of the answer. */
final class CommandBatch {
  final List<Waiting> contents = new ArrayList<>();
  final long sentMs;

  /** No other shipment has it. */
  final long id;

  CommandBatch(long sentMs, long id) {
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
        case Renew renew -> renew.addTo(renewals);
        case SaveCheckpoint(var save, var data, _) -> {
          commands.addSaves(save);
          checkpoints.add(data);
        }
        case FinishAttempt(var finish, _) -> commands.addFinishes(finish);
        case GrantJobs(var grant, _) -> commands.addGrants(grant).setShipment(id);
        case Ask ask -> commands.addOrders(ask.order());
      }
    }
    return EntryLayout.encode(commands.setRenewals(renewals).build(), checkpoints);
  }

  void deliver(Replies replies) {
    BitSet lost = positions(replies.getLostList());
    BitSet cancelled = positions(replies.getCancelledList());
    Map<Integer, Integer> priorities = replies.getPrioritiesMap();
    int renewal = 0;
    int save = 0;
    int finish = 0;
    int grant = 0;
    int order = 0;
    for (Waiting waiting : contents) {
      switch (waiting.command) {
        case Renew renew -> {
          renew.reply().answered(newsOf(renew, renewal, lost, cancelled, priorities));
          renewal += renew.count();
        }
        case SaveCheckpoint report -> waiting.rule(report.reply(), replies.getSaves(save++));
        case FinishAttempt report -> waiting.rule(report.reply(), replies.getFinishes(finish++));
        case GrantJobs jobs -> jobs.reply().answered(replies.getGrants(grant++));
        case Ask ask -> ask.reply().answered(replies.getOrders(order++));
      }
    }
  }

  /**
   * Positions count through the whole entry, in which this command's leases begin at {@code from}.
   */
  private static List<LeaseRef> newsOf(
      Renew renew, int from, BitSet lost, BitSet cancelled, Map<Integer, Integer> priorities) {
    List<LeaseRef> leases = new ArrayList<>();
    int end = from + renew.count();
    for (int at = lost.nextSetBit(from); at >= 0 && at < end; at = lost.nextSetBit(at + 1)) {
      leases.add(renew.describe(at - from).setCancelled(cancelled.get(at)).build());
    }
    for (int at = from; at < end && !priorities.isEmpty(); at++) {
      Integer priority = priorities.get(at);
      if (priority != null) {
        leases.add(renew.describe(at - from).setPriority(priority).build());
      }
    }
    return leases;
  }

  private static BitSet positions(List<Integer> list) {
    BitSet positions = new BitSet(0);
    list.forEach(positions::set);
    return positions;
  }
}
