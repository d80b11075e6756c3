package squall.server.jobs.read;

import com.google.protobuf.UnknownFieldSet;
import java.util.List;
import squall.api.Job;
import squall.core.proto.EncodedJob;
import squall.core.proto.QueryReply;

/**
 * Listed jobs cross the front as bytes. Parsing each and writing it again would take most of its
 * one loop's time in a large download.
 */
final class Encoded {
  private Encoded() {}

  /** In whichever form the partition's leader gave them. */
  static List<EncodedJob> jobsOf(QueryReply reply) {
    return reply.getJobsCount() == 0
        ? reply.getEncodedJobsList()
        : reply.getJobsList().stream().map(Encoded::of).toList();
  }

  static EncodedJob of(Job job) {
    return EncodedJob.newBuilder().setIndex(job.getIndex()).setJob(job.toByteString()).build();
  }

  /** On the wire it is a field of jobs like any other. */
  static UnknownFieldSet asField(int number, List<EncodedJob> jobs) {
    UnknownFieldSet.Field.Builder field = UnknownFieldSet.Field.newBuilder();
    jobs.forEach(job -> field.addLengthDelimited(job.getJob()));
    return UnknownFieldSet.newBuilder().addField(number, field.build()).build();
  }
}
