package squall.core.query;

import com.google.protobuf.ByteString;
import squall.api.Job;
import squall.api.Limits;
import squall.core.proto.EncodedJob;
import squall.core.proto.QueryReply;
import squall.core.proto.ScanQuery;
import squall.core.state.batch.Batch;

/** The jobs of one reply, up to a number and about a size. There is always room for the first. */
final class JobPage {
  private static final int MAX_BYTES = 4 << 20;

  /** What a job takes in a reply beyond its own bytes. */
  private static final int FRAMING_BYTES = 4;

  /** Two messages end to end are read as one. */
  private static final ByteString FLAKY = Job.newBuilder().setFlaky(true).build().toByteString();

  private final QueryReply.Builder reply;
  private final JobViews views;
  private final boolean brief;
  private int jobsLeft;
  private long bytesLeft;

  /** A limit of 0 means the most allowed. */
  JobPage(QueryReply.Builder reply, JobViews views, int jobs, int bytes, boolean brief) {
    this.reply = reply;
    this.views = views;
    this.brief = brief;
    jobsLeft = jobs > 0 ? Math.min(jobs, Limits.ITEMS_IN_CALL) : Limits.ITEMS_IN_CALL;
    bytesLeft = bytes > 0 ? Math.min(bytes, MAX_BYTES) : MAX_BYTES;
  }

  JobPage(QueryReply.Builder reply, JobViews views, ScanQuery query) {
    this(reply, views, query.getLimit(), query.getLimitBytes(), query.getBrief());
  }

  boolean isFull() {
    return jobsLeft <= 0 || bytesLeft <= 0;
  }

  int room() {
    return jobsLeft;
  }

  void add(Batch batch, int index) {
    add(views.job(batch, index, brief));
  }

  void add(Family.Share share, int index) {
    add(job(share, index));
  }

  void addEncoded(Family.Tests tests, int index) {
    Family.Share share = tests.share();
    ByteString job = views.encoded(share.batch(), index, brief);
    add(
        EncodedJob.newBuilder()
            .setIndex(index)
            .setBatch(tests.firstRun())
            .setJob(share.flaky().contains(index) ? job.concat(FLAKY) : job));
  }

  void addEncoded(Batch batch, int index) {
    add(EncodedJob.newBuilder().setJob(views.encoded(batch, index, brief)));
  }

  void addMissing(Job idAlone) {
    add(EncodedJob.newBuilder().setJob(idAlone.toByteString()).setMissing(true));
  }

  private void add(EncodedJob.Builder job) {
    reply.addEncodedJobs(job);
    count(job.getJob().size());
  }

  void add(Job job) {
    reply.addJobs(job);
    count(job.getSerializedSize());
  }

  private Job job(Family.Share share, int index) {
    Job job = views.job(share.batch(), index, brief);
    return share.flaky().contains(index) ? job.toBuilder().setFlaky(true).build() : job;
  }

  private void count(int bytes) {
    jobsLeft--;
    bytesLeft -= bytes + FRAMING_BYTES;
  }
}
