package squall.rig.traffic;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import io.netty.handler.codec.http2.Http2Headers;
import java.util.function.Consumer;
import squall.api.Job;
import squall.api.JobRequest;
import squall.api.JobsGrpc;
import squall.api.Leaders;
import squall.api.Outputs;
import squall.rig.check.Evidence;

/** Makes status reads, and gives their answers to the checker. */
final class StatusReads {
  /** A flood's answers past this are only counted, or they would delay the checker. */
  private static final int CHECKED_IN_SECOND = 10_000;

  private static final long ASK_EVERY_MS = 1_000;

  private final Share share;
  private final double own;
  private final Http2Headers method;
  private final Http2Headers methodAskingForLeaders;
  private Leaders leaders = Leaders.UNKNOWN;
  private long askAtMs = Long.MAX_VALUE;
  private long second;
  private long checked;

  StatusReads(Share share, double own) {
    this.share = share;
    this.own = own;
    method = share.dialer().headers(JobsGrpc.getGetJobMethod());
    methodAskingForLeaders =
        share.dialer().headers(JobsGrpc.getGetJobMethod()).add(Leaders.HEADER, "?");
  }

  KnownJobs.Known pick() {
    return share.jobs().pick(share.random(), own);
  }

  /** The next read asks who the leaders are, and from then on one a second does, as in Python. */
  void askForLeaders() {
    askAtMs = Long.MIN_VALUE;
  }

  /** The place of the server that was last said to lead a job's partition, or -1. */
  int leaderOf(KnownJobs.Known job) {
    return share.dialer().placeOf(leaders.ofJob(job.id()));
  }

  /** Returns whether the connection had room. */
  boolean start(Connection connection, KnownJobs.Known job, Consumer<Outcome> ended) {
    long sentMs = share.nowMs();
    boolean asks = sentMs >= askAtMs;
    askAtMs = asks ? sentMs + ASK_EVERY_MS : askAtMs;
    return connection.call(
        asks ? methodAskingForLeaders : method,
        JobRequest.newBuilder().setId(job.id()).setAcceptsDeflated(true).build(),
        (outcome, reply) -> {
          leaders = asks && outcome == Outcome.ANSWERED ? connection.leaders() : leaders;
          if (outcome == Outcome.NOT_FOUND) {
            record(Job.newBuilder().setId(job.id()).build(), job, sentMs);
          } else if (outcome == Outcome.ANSWERED && isChecked()) {
            record(parse(reply), job, sentMs);
          }
          ended.accept(outcome);
        });
  }

  private boolean isChecked() {
    long now = share.nowMs() / 1000;
    checked = now == second ? checked + 1 : 0;
    second = now;
    return !share.traffic().flood() || checked * share.shares() < CHECKED_IN_SECOND;
  }

  private void record(Job answer, KnownJobs.Known job, long sentMs) {
    share.record(Evidence.read(answer, sentMs, share.nowMs(), job.cancelled()));
  }

  private static Job parse(ByteString reply) {
    try {
      return Outputs.expanded(Job.parseFrom(reply));
    } catch (InvalidProtocolBufferException _) {
      return Job.getDefaultInstance();
    }
  }
}
