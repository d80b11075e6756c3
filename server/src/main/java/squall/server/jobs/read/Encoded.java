package squall.server.jobs.read;

import java.util.List;
import squall.api.Job;
import squall.core.model.Codecs;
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

  static Job parse(EncodedJob job) {
    return Codecs.parse(Job.parser(), job.getJob());
  }
}
