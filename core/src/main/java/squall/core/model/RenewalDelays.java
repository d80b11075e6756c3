package squall.core.model;

import java.util.List;
import squall.core.proto.LateRenewals;

/** Says how late each renewal of a shipment is. It must be asked in the order of their places. */
public final class RenewalDelays {
  private final List<LateRenewals> late;
  private int next;

  public RenewalDelays(Shipment shipment) {
    late = shipment.commands().getLateRenewalsList();
  }

  public int msAt(int place) {
    while (next < late.size() && place >= late.get(next).getFirst() + late.get(next).getCount()) {
      next++;
    }
    return next < late.size() && place >= late.get(next).getFirst() ? late.get(next).getMs() : 0;
  }
}
