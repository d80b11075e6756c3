package squall.rig.traffic;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import io.netty.handler.codec.http2.Http2Headers;
import java.util.EnumMap;
import java.util.Map;
import squall.api.JobsGrpc;
import squall.api.SubmitReply;
import squall.api.SubmitRequest;
import squall.rig.history.Batch;
import squall.rig.history.Event;
import squall.rig.scenario.Source;
import squall.rig.scenario.Workload;

/**
 * Submits one job to a call, once. The checker learns of each like any other, in one record for
 * each step and tick.
 */
final class SubmissionFlood extends PooledSender {
  private final Source source;
  private final Workload workload;
  private final Http2Headers method;
  private final long runId;
  private final Map<Batch.Step, Batch.Builder> steps = new EnumMap<>(Batch.Step.class);
  private int open;
  private volatile boolean settled;

  SubmissionFlood(Share share, Source source) {
    super(share, _ -> Connection.Reading.FAST);
    this.source = source;
    workload = new Workload(source);
    method = share.dialer().headers(JobsGrpc.getSubmitMethod());
    runId = share.script().runId();
  }

  @Override
  boolean isReady() {
    return true;
  }

  @Override
  boolean isSettled() {
    return settled;
  }

  @Override
  boolean send(long dueMs) {
    long token = share.random().nextLong();
    SubmitRequest request =
        SubmitRequest.newBuilder()
            .setKey(Workload.key(runId, token))
            .addJobs(workload.job(source.queues().draw(share.random()), token))
            .build();
    if (!pool.offer(
        (connection, _) ->
            connection.call(method, request, (end, reply) -> ended(token, dueMs, end, reply)))) {
      return false;
    }
    open++;
    add(Batch.Step.STEP_OFFERED);
    return true;
  }

  @Override
  void tick() {
    super.tick();
    recordSteps();
    settled = open == 0 && share.nowMs() > source.endMs() + TOO_LATE_MS;
  }

  @Override
  void close() {
    super.close();
    recordSteps();
  }

  private void ended(long token, long dueMs, Outcome outcome, ByteString reply) {
    open--;
    count(outcome, dueMs);
    SubmitReply saved = parse(reply);
    if (outcome == Outcome.ANSWERED && saved.getIdsCount() == 1) {
      add(Batch.Step.STEP_ACCEPTED).addJobs(saved.getIds(0)).addTokens(token);
    } else if (outcome.isRefusal()) {
      add(Batch.Step.STEP_REFUSED);
      add(Batch.Step.STEP_GIVEN_UP);
    } else {
      add(Batch.Step.STEP_IN_DOUBT).addTokens(token);
    }
  }

  private Batch.Builder add(Batch.Step step) {
    Batch.Builder batch =
        steps.computeIfAbsent(
            step,
            _ ->
                Batch.newBuilder().setStep(step).setSource(source.index()).setDueMs(share.nowMs()));
    return batch.setCount(batch.getCount() + 1);
  }

  private void recordSteps() {
    steps.values().forEach(batch -> share.record(Event.newBuilder().setBatch(batch)));
    steps.clear();
  }

  private static SubmitReply parse(ByteString reply) {
    try {
      return SubmitReply.parseFrom(reply);
    } catch (InvalidProtocolBufferException _) {
      return SubmitReply.getDefaultInstance();
    }
  }
}
