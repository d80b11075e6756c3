package squall.server.route;

import java.util.function.Supplier;
import squall.core.proto.Grant;
import squall.core.proto.Granted;
import squall.core.proto.Order;
import squall.core.proto.OrderReply;
import squall.core.proto.SweepDefinition;
import squall.server.call.Refusal;

/** Something for a partition to do, and who waits for its answer. */
public sealed interface PartitionCommand
    permits CommandGroup, PartitionCommand.GrantJobs, PartitionCommand.Ask {
  /** Tells each who waits, with a refusal of their own. */
  void failed(Supplier<Refusal> why);

  /** About what it adds to an entry, or to the memory of the calls that wait. */
  int bytes();

  Traffic traffic();

  /** Whether it may be sent again when it is not known to have taken effect. */
  default boolean repeatable() {
    return true;
  }

  /** Leases jobs of one lane. */
  record GrantJobs(Grant grant, Reply<Granted> reply) implements PartitionCommand {
    @Override
    public void failed(Supplier<Refusal> why) {
      reply.failed(why.get());
    }

    @Override
    public int bytes() {
      return 64 + grant.getSerializedSize();
    }

    @Override
    public Traffic traffic() {
      return Traffic.GRANTS;
    }

    /** A second grant would lease more jobs, and strand those of the first. */
    @Override
    public boolean repeatable() {
      return false;
    }
  }

  /** Anything else. */
  record Ask(Order order, boolean repeatable, Reply<OrderReply> reply) implements PartitionCommand {
    @Override
    public void failed(Supplier<Refusal> why) {
      reply.failed(why.get());
    }

    @Override
    public int bytes() {
      return 256 + order.getSerializedSize() + indexBytes();
    }

    /** A few characters can name indexes that take megabytes, so such sweeps share no entry. */
    private int indexBytes() {
      if (order.getSubmit().getBatchesCount() != 1) {
        return 0;
      }
      SweepDefinition sweep = order.getSubmit().getBatches(0).getHeader().getSweep();
      long bytes = sweep.getIndexes().contains(":") ? 2L * sweep.getTotal() : sweep.getTotal() / 16;
      return (int) Math.min(bytes, Traffic.SUBMISSIONS.entryBytes);
    }

    @Override
    public Traffic traffic() {
      return order.hasSubmit() || order.hasStage() ? Traffic.SUBMISSIONS : Traffic.ACTIONS;
    }
  }
}
