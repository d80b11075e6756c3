package squall.api;

import io.grpc.MethodDescriptor;
import java.util.Set;

/** What servers and clients both know of the API's methods. */
public final class Methods {
  private static final Set<String> READS =
      Set.of(
          "GetJob",
          "GetJobs",
          "GetLogs",
          "GetCheckpoint",
          "GetFiles",
          "Explain",
          "GetSweep",
          "ListSweeps",
          "ListStragglers",
          "ListJobs",
          "Count",
          "Follow",
          "Failures",
          "Preview",
          "ListCases",
          "Compare",
          "ListActions",
          "GetFleet",
          "GetGroup",
          "Fit",
          "ListQueues",
          "ListPools",
          "ListTeams",
          "GetUsage",
          "GetTimeline",
          "Download",
          "ReadObject",
          "GetStore",
          "GetCluster");

  private Methods() {}

  /** Whether it only reads what any user may see. */
  public static boolean isRead(MethodDescriptor<?, ?> method) {
    return READS.contains(String.valueOf(method.getBareMethodName()));
  }
}
