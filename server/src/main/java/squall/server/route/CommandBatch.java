package squall.server.route;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.List;
import squall.core.model.EntryLayout;
import squall.core.proto.Commands;
import squall.core.proto.Replies;
import squall.server.route.PartitionCommand.Ask;
import squall.server.route.PartitionCommand.GrantJobs;

/** The commands of one shipment: packs them, and hands each its part of the answer. */
final class CommandBatch {
  final List<Waiting> contents = new ArrayList<>();
  final long sentMs;

  /** No other shipment has it. */
  final long id;

  /** It has only renewals, and went although all places for entries were taken. */
  final boolean outOfTurn;

  /** It has been in flight for longer than callers wait. */
  boolean late;

  CommandBatch(long sentMs, long id, boolean outOfTurn) {
    this.outOfTurn = outOfTurn;
    this.sentMs = sentMs;
    this.id = id;
  }

  boolean hasGrants() {
    return contents.stream().anyMatch(waiting -> waiting.command instanceof GrantJobs);
  }

  boolean hasAbandonedGrants() {
    return contents.stream().anyMatch(it -> it.abandoned && it.command instanceof GrantJobs);
  }

  /** The board must show what a grant or an action did by the time that it is answered. */
  boolean needsHints() {
    for (Waiting waiting : contents) {
      Traffic traffic = waiting.command.traffic();
      if (traffic == Traffic.GRANTS || traffic == Traffic.ACTIONS) {
        return true;
      }
    }
    return false;
  }

  /** Renewals that are older than {@code forgivenMs} are marked as late by the rest. */
  ByteString encode(Commands.Builder commands, int forgivenMs) {
    EntryLayout.Writer shipment = new EntryLayout.Writer();
    int renewals = 0;
    for (Waiting waiting : contents) {
      switch (waiting.command) {
        case ReportRun run -> {
          run.addTo(shipment);
          run.savers.intStream().forEach(commands::addSavers);
        }
        case RenewalRun run -> {
          run.addTo(shipment);
          run.markLate(sentMs - forgivenMs, renewals, commands);
          renewals += run.count();
        }
        case GrantJobs(var grant, _) -> commands.addGrants(grant).setShipment(id);
        case Ask ask -> commands.addOrders(ask.order());
      }
    }
    return shipment.finish(commands.build());
  }

  void deliver(Replies replies) {
    int renewal = 0;
    int save = 0;
    int finish = 0;
    int grant = 0;
    int order = 0;
    for (Waiting waiting : contents) {
      switch (waiting.command) {
        case RenewalRun run -> {
          run.answered(replies, renewal);
          renewal += run.count();
        }
        case ReportRun run when run.traffic() == Traffic.RESULTS -> {
          run.answered(replies::getFinishes, finish, waiting);
          finish += run.count();
        }
        case ReportRun run -> {
          run.answered(replies::getSaves, save, waiting);
          save += run.count();
        }
        case GrantJobs _ when waiting.abandoned -> grant++;
        case Ask _ when waiting.abandoned -> order++;
        case GrantJobs jobs -> jobs.reply().answered(replies.getGrants(grant++));
        case Ask ask -> ask.reply().answered(replies.getOrders(order++));
      }
    }
  }
}
