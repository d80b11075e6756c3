package squall.server.host.transport;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.UnsafeByteOperations;
import com.google.protobuf.WireFormat;
import io.grpc.Status;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import squall.api.FollowReply;
import squall.api.GetJobsReply;
import squall.api.Job;
import squall.api.ListJobsReply;
import squall.core.model.Codecs;

/**
 * The command and the Java client below API level 5 take a job that is in doubt for a pass, so they
 * get no answer that holds one. See journal/bugs/earlier-command-passes-a-job-in-doubt.md.
 */
public final class OlderClients {
  private OlderClients() {}

  /** A refusal, if such a client would misread this reply. */
  public static Status check(Outgoing reply) {
    return jobsIn(reply).stream()
        .filter(job -> !fields(job, Set.of(Job.IN_DOUBT_FIELD_NUMBER)).isEmpty())
        .map(job -> Codecs.parse(Job.parser(), job))
        .filter(Job::getInDoubt)
        .findFirst()
        .map(OlderClients::refusal)
        .orElse(Status.OK);
  }

  private static Status refusal(Job job) {
    return Status.FAILED_PRECONDITION.withDescription(
        ("%s is in doubt, since word of a failure came after it had passed. This command or client"
                + " is too old to know that, and would take it for a pass. Upgrade it.")
            .formatted(job.getId()));
  }

  /** Replies hold most jobs as bytes, which their getters do not show. */
  private static List<ByteString> jobsIn(Outgoing reply) {
    return switch (reply.message()) {
      case Job _ -> List.of(bytesOf(reply));
      case GetJobsReply _ -> fields(bytesOf(reply), Set.of(GetJobsReply.JOBS_FIELD_NUMBER));
      case FollowReply _ -> fields(bytesOf(reply), Set.of(FollowReply.JOBS_FIELD_NUMBER));
      case ListJobsReply _ ->
          fields(
              bytesOf(reply),
              Set.of(ListJobsReply.JOBS_FIELD_NUMBER, ListJobsReply.ENCODED_JOBS_FIELD_NUMBER));
      default -> List.of();
    };
  }

  private static ByteString bytesOf(Outgoing reply) {
    return UnsafeByteOperations.unsafeWrap(reply.toByteArray());
  }

  /** The values of these fields. One that is a number is given as empty. */
  private static List<ByteString> fields(ByteString message, Set<Integer> numbers) {
    List<ByteString> values = new ArrayList<>();
    CodedInputStream in = message.newCodedInput();
    in.enableAliasing(true);
    try {
      for (int tag = in.readTag(); tag != 0; tag = in.readTag()) {
        ByteString value = ByteString.EMPTY;
        if (WireFormat.getTagWireType(tag) == WireFormat.WIRETYPE_LENGTH_DELIMITED) {
          value = in.readBytes();
        } else {
          in.skipField(tag);
        }
        if (numbers.contains(WireFormat.getTagFieldNumber(tag))) {
          values.add(value);
        }
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return values;
  }
}
