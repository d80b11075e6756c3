package squall.core.query;

import com.google.protobuf.ByteString;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import squall.api.Action;
import squall.api.Checkpoint;
import squall.core.model.Codecs;
import squall.core.proto.Ended;
import squall.core.proto.Filter;
import squall.core.proto.JobRef;
import squall.core.proto.OrderReply;
import squall.core.proto.Phase;
import squall.core.proto.Place;
import squall.core.proto.Query;
import squall.core.proto.QueryReply;
import squall.core.proto.ScanQuery;
import squall.core.proto.Scope;
import squall.core.state.PartitionView;
import squall.core.state.batch.Batch;
import squall.core.state.queue.Bucket;
import squall.core.state.running.Started;

/** Answers reads. Nothing here changes what the partition would do next. */
public final class Queries {
  private static final int ACTIONS_IN_REPLY = 1_000;
  private static final int ACTION_BYTES_IN_REPLY = 1 << 20;

  private final PartitionView state;
  private final RowFilters rowFilters;

  public Queries(PartitionView state, RowFilters rowFilters) {
    this.rowFilters = rowFilters;
    this.state = state;
  }

  public Read read(Query query) {
    return switch (query.getKindCase()) {
      case JOBS -> new JobsRead(state, query.getJobs());
      case LIST -> new ListScan(state, rowFilters, query.getList());
      case COUNT -> count(query.getCount());
      case SELECT -> new IndexScan(state, rowFilters, query.getSelect());
      case PREVIEW -> new PreviewScan(state, rowFilters, query.getPreview());
      case STRAGGLERS -> new StragglersRead(state, query.getStragglers());
      case MARKS -> new MarkScan(state, rowFilters, query.getMarks());
      case OLDEST -> new OldestScan(state, rowFilters, query.getOldest());
      case FOLLOW -> new CompletionLogRead(state, rowFilters, query.getFollow());
      case FOLLOWS -> new CompletionLogReads(state, rowFilters, query.getFollows());
      case USAGE -> new UsageRead(state, query.getUsage());
      case TAIL -> new CompletionLogTail(state, query.getTail());
      case PARTS -> new PartsRead(state, rowFilters, query.getParts());
      case SWEEPS -> new SweepsRead(state, query.getSweeps());
      default -> inOneStep(reply -> answer(query, reply));
    };
  }

  private static Read inOneStep(Consumer<QueryReply.Builder> answer) {
    return new Read() {
      @Override
      boolean advance() {
        answer.accept(reply);
        return false;
      }
    };
  }

  private void answer(Query query, QueryReply.Builder reply) {
    switch (query.getKindCase()) {
      case HINTS -> reply.setHints(state.hints(query.getHints().getSince()));
      case KEY -> {
        OrderReply earlier = state.earlierReply(query.getKey());
        if (earlier != null) {
          reply.setOrder(earlier).setNewCall(state.isNewCall(query.getKey()));
        }
      }
      case STAGED -> reply.setStaged(state.staged(query.getStaged()));
      case CHECKPOINT -> checkpoint(query.getCheckpoint(), reply);
      case FILES -> {
        Batch batch = state.batch(query.getFiles());
        reply
            .setMissing(batch == null || batch.header().getFilesLost())
            .setFiles(batch == null ? ByteString.EMPTY : state.files(batch));
      }
      case ACTIONS -> actions(query.getActions(), reply);
      case OUTBOX -> reply.setOutbox(state.outbox(query.getOutbox()));
      case WEBHOOK_EVENTS ->
          reply.addAllWebhookEvents(state.webhookEvents(query.getWebhookEvents()));
      case PLACE -> place(query.getPlace(), reply);
      case LIKE_WORK -> LikeWork.answer(state, query.getLikeWork(), reply);
      case BROKEN_MACHINES -> reply.putAllBrokenAtMs(state.brokenMachines());
      case OBJECTS ->
          reply.setObjects(new ObjectReads(state, rowFilters).answer(query.getObjects()));
      case SET_ASIDE -> reply.addAllBatches(state.setAside(query.getSetAside()));
      default -> {}
    }
  }

  /** A count of whole queues needs no scan, unless it is the rest of one. */
  private Read count(ScanQuery query) {
    Scope scope = query.getScope();
    if (state.areTalliesComplete()
        && scope.getBatch() == 0
        && query.getFrom().getBatch() == 0
        && scope.getFilter().equals(Filter.getDefaultInstance())) {
      return new TallyRead(state, rowFilters, scope.getQueue());
    }
    return new CountScan(state, rowFilters, query);
  }

  private void checkpoint(JobRef ref, QueryReply.Builder reply) {
    reply.setMissing(state.holding(ref) == null).setCheckpoint(Checkpoint.getDefaultInstance());
    Started job = state.started(ref.getBatch(), ref.getIndex());
    Ended record =
        reply.getMissing() || job != null ? null : state.record(ref.getBatch(), ref.getIndex());
    if (job != null && job.checkpointSequence() != 0) {
      reply.setCheckpoint(state.checkpoint(job));
    } else if (record != null && record.getCheckpoint().hasObject()) {
      reply
          .getCheckpointBuilder()
          .setSequence(record.getCheckpoint().getSequence())
          .setObject(record.getCheckpoint().getObject());
    } else if (record != null && record.hasCheckpoint()) {
      long sequence = record.getCheckpoint().getSequence();
      reply.setCheckpoint(state.storedCheckpoint(ref.getBatch(), ref.getIndex(), sequence));
    }
  }

  private void actions(long from, QueryReply.Builder reply) {
    AtomicInteger bytes = new AtomicInteger();
    state.scanActions(
        from,
        (_, action) ->
            reply.addActions(Codecs.parse(Action.parser(), action)).getActionsCount()
                    < ACTIONS_IN_REPLY
                && bytes.addAndGet(action.length) < ACTION_BYTES_IN_REPLY);
    reply.setPosition(from + reply.getActionsCount()).setOldActions(state.oldActionCount());
    reply.setCaughtUp(reply.getPosition() >= state.actionCount());
  }

  private void place(JobRef ref, QueryReply.Builder reply) {
    Batch batch = state.holding(ref);
    if (batch == null) {
      reply.setMissing(true);
      return;
    }
    Place.Builder place =
        reply
            .getPlaceBuilder()
            .setBlocked(batch.blocked())
            .setStopped(batch.mayHaveReachedFailureLimit());
    Bucket bucket = batch.bucketOf(ref.getIndex());
    place.setAwaiting(bucket != null && bucket.kind().awaiting());
    if (bucket != null && batch.isStartable(bucket.kind())) {
      place.setLane(batch.laneKey(bucket.kind()));
    }
    Started job = batch.started(ref.getIndex());
    if (job != null && job.phase() == Phase.PHASE_BACKING_OFF && !job.isParked()) {
      place.setBackoffMs(Math.max(1, job.deadlineMs() - state.now().clockMs()));
    }
  }
}
