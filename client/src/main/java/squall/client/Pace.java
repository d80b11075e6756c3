package squall.client;

import io.grpc.MethodDescriptor;
import java.time.Duration;
import squall.api.BackupRequest;
import squall.api.ExecRequest;
import squall.api.FollowRequest;
import squall.api.JobRequest;
import squall.api.JobsGrpc;
import squall.api.LeaseRequest;
import squall.api.ListJobsRequest;
import squall.api.OpenFileRequest;
import squall.api.ReadVisitRequest;
import squall.api.SubmitRequest;
import squall.api.WriteVisitRequest;

/**
 * How long a kind of call takes on a healthy server.
 *
 * @param patience the silence after which another server is asked as well
 * @param limit the time that an attempt is given
 */
record Pace(Duration patience, Duration limit) {
  static final Pace QUICK = new Pace(Duration.ofSeconds(1), Duration.ofSeconds(30));

  /** Megabytes travel one way or the other. */
  private static final Pace BULK = new Pace(Duration.ofSeconds(3), Duration.ofMinutes(1));

  /** The server may have to read millions of jobs, or wait for a store. */
  private static final Pace SCAN = new Pace(Duration.ofSeconds(10), Duration.ofMinutes(5));

  /** It may read millions of cases twice, and a copy would do all that again. */
  private static final Pace COMPARISON = new Pace(Duration.ofSeconds(40), Duration.ofHours(1));

  /** A second copy would be refused because of the first, so none is sent while that one lives. */
  private static final Pace SINGLE = new Pace(Duration.ofSeconds(30), Duration.ofSeconds(30));

  private static final int SMALL_BYTES = 64 << 10;

  static Pace of(MethodDescriptor<?, ?> method, Object request) {
    if (request instanceof FollowRequest follow) {
      return BULK.after(Duration.ofMillis(follow.getWaitMs()));
    }
    if (request instanceof LeaseRequest lease) {
      return SINGLE.after(Duration.ofMillis(lease.getWaitMs()));
    }
    if (request instanceof BackupRequest backup) {
      return backup.getCursor().isEmpty() ? SCAN : BULK;
    }
    if (request instanceof ListJobsRequest || asksAWorker(request)) {
      return BULK;
    }
    return switch (String.valueOf(method.getBareMethodName())) {
      case "Compare" -> COMPARISON;
      case "GetJobs", "ListCases", "CheckScripts", "StageRows", "GetLogs", "FinishUpload" -> BULK;
      case "Count", "Failures", "Preview", "Act", "Rerun", "SetStore" -> SCAN;
      case "AddServer",
          "Join",
          "RemoveServer",
          "SetHomeRegion",
          "TrustServer",
          "ChangeSso",
          "CreateToken",
          "RevokeToken",
          "Owe",
          "Complete",
          "Release" ->
          SINGLE;
      default -> QUICK;
    };
  }

  /** Whether a call is so small and so common that a copy of it may follow within moments. */
  static boolean isHurried(MethodDescriptor<?, ?> method, Object request) {
    return (method.equals(JobsGrpc.getGetJobMethod()) && !asksAWorker(request))
        || (request instanceof SubmitRequest submit && submit.getSerializedSize() <= SMALL_BYTES);
  }

  private static boolean asksAWorker(Object request) {
    return (request instanceof JobRequest job && job.getLive())
        || request instanceof ExecRequest
        || request instanceof OpenFileRequest
        || request instanceof ReadVisitRequest
        || request instanceof WriteVisitRequest;
  }

  /** Whether silence from a connected server is nothing unusual. */
  boolean isLong() {
    return patience.compareTo(SCAN.patience) >= 0;
  }

  /** Whether it is long, and yet may be sent to a second server at any time. */
  boolean isScan() {
    return equals(SCAN) || equals(COMPARISON);
  }

  private Pace after(Duration wait) {
    return new Pace(patience.plus(wait), limit.plus(wait));
  }
}
