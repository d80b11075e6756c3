package squall.server.route;

import squall.core.proto.Ruling;
import squall.server.call.Refusal;

/** Hears what became of reports: exactly one of these is called for each, on the front's loop. */
public interface ReportListener {
  void ruled(long reportId, Ruling ruling);

  void failed(long reportId, Refusal refusal);

  static ReportListener of(Reply<Ruling> reply) {
    return new ReportListener() {
      @Override
      public void ruled(long reportId, Ruling ruling) {
        reply.answered(ruling);
      }

      @Override
      public void failed(long reportId, Refusal refusal) {
        reply.failed(refusal);
      }
    };
  }
}
