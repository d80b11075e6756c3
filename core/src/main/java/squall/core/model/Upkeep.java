package squall.core.model;

import squall.core.proto.Commands;
import squall.core.proto.Notice;
import squall.core.proto.Order;

/**
 * Tells the entries that a cluster writes even if nobody calls it: as it starts, and to keep time.
 */
public final class Upkeep {
  private Upkeep() {}

  public static boolean isAllOf(EntryLayout entry) {
    for (Shipment shipment : entry.shipments()) {
      Commands commands = shipment.commands();
      if (shipment.renewals().count() > 0
          || shipment.checkpoints().count() > 0
          || commands.getFinishesCount() > 0
          || commands.getOldFinishesCount() > 0
          || commands.getGrantsCount() > 0
          || !commands.getOrdersList().stream().allMatch(Upkeep::is)) {
        return false;
      }
    }
    return true;
  }

  private static boolean is(Order order) {
    return switch (order.getKindCase()) {
      case DELIVERED, LANE_ROOM -> true;
      case PARCEL -> order.getParcel().getNoticesList().stream().allMatch(Upkeep::is);
      default -> false;
    };
  }

  private static boolean is(Notice notice) {
    return notice.hasGreeting() || notice.hasWelcome();
  }
}
