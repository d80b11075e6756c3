package squall.simulation.check;

import java.util.StringJoiner;
import squall.api.Lease;
import squall.core.model.EncodedLeases;
import squall.core.model.FlatCheckpoints;
import squall.core.model.JobId;
import squall.core.model.Shipment;
import squall.core.proto.Commands;
import squall.core.proto.Finish;
import squall.core.proto.Granted;
import squall.core.proto.Order;
import squall.core.proto.Replies;

/** Puts a shipment into one line of a trace. */
final class Entries {
  private Entries() {}

  static String describe(Shipment shipment, Replies replies) {
    Commands commands = shipment.commands();
    StringJoiner line = new StringJoiner("; ");
    if (commands.hasTickMs()) {
      line.add("tick %d, unled %d".formatted(commands.getTickMs(), commands.getUnledMs()));
    }
    int renewals = shipment.renewals().count();
    if (renewals > 0) {
      line.add("renew %d, of which %d lost".formatted(renewals, replies.getLostCount()));
    }
    FlatCheckpoints saves = shipment.checkpoints();
    for (int i = 0; i < saves.count(); i++) {
      line.add(
          "save %s@%d #%d %s"
              .formatted(saves.job(i), saves.epoch(i), saves.sequence(i), replies.getSaves(i)));
    }
    for (int i = 0; i < commands.getFinishesCount(); i++) {
      Finish end = commands.getFinishes(i);
      JobId job = new JobId(end.getBatch(), end.getIndex());
      line.add(
          "end %s@%d %s %s"
              .formatted(job, end.getEpoch(), end.getKindCase(), replies.getFinishes(i)));
    }
    for (int i = 0; i < commands.getOrdersCount(); i++) {
      line.add(kind(commands.getOrders(i)) + " " + replies.getOrders(i).getRuling());
    }
    for (Granted grant : replies.getGrantsList()) {
      for (Lease lease : EncodedLeases.decode(grant.getLeasesList())) {
        line.add("grant " + lease.getJobId() + "@" + lease.getEpoch());
      }
    }
    return line.toString();
  }

  private static String kind(Order order) {
    return order.getKindCase()
        + switch (order.getKindCase()) {
          case DELIVER -> " " + order.getDeliver().getKindCase();
          case ACT_ON_BATCH -> " " + order.getActOnBatch().getAct().getVerb();
          case ACT_ON_QUEUE -> " " + order.getActOnQueue().getAct().getVerb();
          default -> "";
        };
  }
}
