package squall.server.jobs.submit;

import squall.api.SubmitReply;
import squall.api.Token;
import squall.core.model.JobId;
import squall.core.proto.Order;
import squall.core.proto.OrderReply;
import squall.core.proto.Submit;

/** A submission of plain jobs that has been checked and encoded, and has yet to be saved. */
public final class CheckedJobs {
  private final Order order;
  final Token token;
  final LateRefusal late;

  CheckedJobs(Order order, Token token, LateRefusal late) {
    this.order = order;
    this.token = token;
    this.late = late;
  }

  Order order() {
    return order;
  }

  /** Such a job names no other job, file or webhook, so nothing needs to be looked up for it. */
  boolean isOneSingleJob() {
    Submit submit = order.getSubmit();
    return late.reason() == null
        && submit.getBatchesCount() == 1
        && !submit.getBatches(0).getSettingsId().isEmpty();
  }

  SubmitReply ids(OrderReply reply) {
    Submit submit = order.getSubmit();
    SubmitReply.Builder ids = SubmitReply.newBuilder();
    for (int batch = 0; batch < submit.getBatchesCount(); batch++) {
      int first = batch < reply.getFirstIndexesCount() ? reply.getFirstIndexes(batch) : 0;
      for (int job = 0; job < submit.getBatches(batch).getCount(); job++) {
        ids.addIds(new JobId(reply.getBatches(batch), first + job).toString());
      }
    }
    return ids.build();
  }
}
