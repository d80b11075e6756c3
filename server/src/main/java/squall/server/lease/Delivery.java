package squall.server.lease;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import squall.api.LeaseRef;
import squall.api.Report;
import squall.api.WorkerMessage;
import squall.core.model.JobId;
import squall.server.call.Refusal;
import squall.server.route.CheckedReport;

/**
 * One message of a worker: checked on the transport's thread, and then given to the front's loop.
 */
final class Delivery implements WorkerMessageReader.Visitor {
  private record Sound(long id, CheckedReport report) {}

  private record Refused(long id, Refusal why) {}

  /** Without its leases and reports. */
  final WorkerMessage message;

  final int bytes;
  private final Sessions sessions;
  private final Session to;
  private final List<Sound> sound = new ArrayList<>();
  private final List<Refused> refused = new ArrayList<>(0);
  private Renewer.@Nullable Renewal renewal;

  /** Throws a {@link Refusal} if the message as a whole is bad. */
  Delivery(Sessions sessions, byte[] bytes, Session to) {
    this.sessions = sessions;
    this.to = to;
    this.bytes = bytes.length;
    try {
      message = WorkerMessageReader.read(bytes, sessions.partitions.count(), this);
    } catch (IOException e) {
      throw unreadable(e);
    }
  }

  static Refusal unreadable(IOException cause) {
    return Refusal.Kind.INVALID.because(
        "The request is not a valid WorkerMessage: " + cause.getMessage());
  }

  @Override
  public void lease(JobId job, int epoch) {
    renewal().add(job, epoch);
  }

  @Override
  public void lease(LeaseRef unusual) {
    renewal().add(unusual);
  }

  @Override
  public void checkpoint(long reportId, JobId job, int epoch, long sequence, ByteString data) {
    try {
      sound.add(
          new Sound(reportId, Reports.checkpoint(job, epoch, sequence, data, to.pull().secret)));
    } catch (Refusal why) {
      refused.add(new Refused(reportId, why));
    }
  }

  @Override
  public void report(Report report) {
    try {
      sound.add(new Sound(report.getId(), check(report)));
    } catch (Refusal why) {
      refused.add(new Refused(report.getId(), why));
    }
  }

  long items() {
    return 1L
        + sound.size()
        + refused.size()
        + (renewal == null ? 0 : renewal.count())
        + message.getRenewal().getDueCount()
        + message.getWantedCount()
        + message.getInquiriesCount()
        + message.getTailsCount();
  }

  /** On the front's loop. {@code kept} is what the session is to see of the message. */
  void handOver(WorkerMessage kept) {
    for (Sound each : sound) {
      to.answers.expect();
      sessions.reports.send(each.report, to.answers, each.id);
    }
    for (Refused each : refused) {
      to.answers.expect();
      to.answers.failed(each.id, each.why);
    }
    to.hear(kept, message.hasRenewal() ? renewal() : null);
  }

  private CheckedReport check(Report report) {
    Reports reports = sessions.reports;
    int secret = to.pull().secret;
    return switch (report.getKindCase()) {
      case CHECKPOINT -> reports.checkpoint(report.getCheckpoint(), secret);
      case COMPLETE -> reports.complete(report.getComplete(), secret);
      case PROVISIONAL -> reports.provisional(report.getProvisional(), secret);
      case OWE -> reports.owe(report.getOwe(), secret);
      case RELEASE -> reports.release(report.getRelease(), to.hello().getInstance(), secret);
      case KIND_NOT_SET -> throw Refusal.Kind.INVALID.because("The report is empty.");
    };
  }

  private Renewer.Renewal renewal() {
    if (renewal == null) {
      renewal = sessions.renewer.prepare();
    }
    return renewal;
  }
}
