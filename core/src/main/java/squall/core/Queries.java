package squall.core;

import com.google.protobuf.ByteString;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicInteger;
import org.HdrHistogram.Histogram;
import org.jspecify.annotations.Nullable;
import squall.api.Action;
import squall.api.Checkpoint;
import squall.api.Job;
import squall.core.proto.BatchHeader;
import squall.core.proto.Ended;
import squall.core.proto.Filter;
import squall.core.proto.JobRef;
import squall.core.proto.JobsQuery;
import squall.core.proto.OrderReply;
import squall.core.proto.Part;
import squall.core.proto.PartsQuery;
import squall.core.proto.Phase;
import squall.core.proto.Place;
import squall.core.proto.Query;
import squall.core.proto.QueryReply;
import squall.core.proto.ScanQuery;
import squall.core.proto.Scope;
import squall.core.proto.SweepsQuery;

/** Answers reads. Nothing here changes what the partition would do next. */
final class Queries {
  private static final int ACTIONS_IN_REPLY = 1_000;
  private static final int ACTION_BYTES_IN_REPLY = 1 << 20;
  private static final int SWEEPS_IN_REPLY = 1_000;

  private final State state;
  private final Scans scans;

  Queries(State state) {
    this.state = state;
    scans = new Scans(state);
  }

  QueryReply.Builder answer(Query query) {
    QueryReply.Builder reply = QueryReply.newBuilder();
    switch (query.getKindCase()) {
      case HINTS -> reply.setHints(state.queues.hints(query.getHints().getSince()));
      case JOBS -> jobs(query.getJobs(), reply);
      case LIST -> scans.list(query.getList(), reply);
      case COUNT -> count(query.getCount(), reply);
      case SELECT -> scans.select(query.getSelect(), reply);
      case OLDEST -> scans.oldest(query.getOldest(), reply);
      case FOLLOW -> Follower.answer(state, query.getFollow(), reply);
      case PARTS -> parts(query.getParts(), reply);
      case SWEEPS -> sweeps(query.getSweeps(), reply);
      case KEY -> {
        OrderReply earlier = state.keys.earlierReply(query.getKey());
        if (earlier != null) {
          reply.setOrder(earlier);
        }
      }
      case STAGED -> reply.setStaged(state.rows.staged(query.getStaged()));
      case CHECKPOINT -> checkpoint(query.getCheckpoint(), reply);
      case FILES -> {
        Batch batch = state.batches.find(query.getFiles());
        reply
            .setMissing(batch == null)
            .setFiles(batch == null ? ByteString.EMPTY : state.files.of(batch));
      }
      case ACTIONS -> actions(query.getActions(), reply);
      case OUTBOX -> reply.setOutbox(state.outbox.state(query.getOutbox()));
      case PLACE -> place(query.getPlace(), reply);
      case SET_ASIDE -> {
        QueueState queue = state.queues.find(query.getSetAside());
        if (queue != null) {
          reply.addAllBatches(queue.setAside);
        }
      }
      case KIND_NOT_SET -> {}
    }
    return reply;
  }

  /** Null unless the batch is here and has that job. */
  private @Nullable Batch batchOf(JobRef job) {
    Batch batch = state.batches.find(job.getBatch());
    return batch != null && batch.all().contains(job.getIndex()) ? batch : null;
  }

  /** A count of whole queues needs no scan, unless it is the rest of one. */
  private void count(ScanQuery query, QueryReply.Builder reply) {
    Scope scope = query.getScope();
    if (state.tallies.areComplete()
        && scope.getBatch() == 0
        && query.getFrom().getBatch() == 0
        && scope.getFilter().equals(Filter.getDefaultInstance())) {
      reply.setCounts(state.tallies.count(scope.getQueue(), state.batches.active(), state.queues));
    } else {
      scans.count(query, reply);
    }
  }

  private void jobs(JobsQuery query, QueryReply.Builder reply) {
    JobPage page = new JobPage(reply, state.views, 0, 0, query.getBrief());
    for (int i = 0; i < query.getJobsCount() && !page.isFull(); i++) {
      JobRef job = query.getJobs(i);
      Batch batch = batchOf(job);
      if (batch == null) {
        page.add(Job.newBuilder().setId(JobId.of(job).toString()).build());
      } else {
        page.add(batch, job.getIndex());
      }
    }
  }

  private void parts(PartsQuery query, QueryReply.Builder reply) {
    for (long id : query.getBatchesList()) {
      Batch batch = state.batches.find(id);
      reply.addParts(
          batch == null ? Part.newBuilder().setBatch(id).setMissing(true) : part(batch, query));
    }
  }

  private Part.Builder part(Batch batch, PartsQuery query) {
    Part.Builder part =
        Part.newBuilder()
            .setBatch(batch.id)
            .setBlocked(batch.blocked)
            .setCounts(batch.counts(state.queues.isHeld(batch.queue())));
    batch.pools.stream()
        .filter(pool -> batch.isStartable(pool.kind()))
        .forEach(pool -> part.addLanes(batch.laneKey(pool.kind())));
    if (query.getHeader() && state.now.isHomeOf(batch.id)) {
      part.setHeader(batch.header());
    }
    part.addAllReruns(batch.reruns);
    if (query.getDetail() && batch.usage != null) {
      Histogram heldMs = Codecs.histogram(ByteString.EMPTY);
      batch.started().forEach(job -> Usage.record(heldMs, job.heldMs(state.now.clockMs)));
      part.setUsage(batch.usage.encode()).setStartedMs(Codecs.encode(heldMs));
    }
    return part;
  }

  private void sweeps(SweepsQuery query, QueryReply.Builder reply) {
    int limit =
        query.getLimit() > 0 ? Math.min(query.getLimit(), SWEEPS_IN_REPLY) : SWEEPS_IN_REPLY;
    LongList ids = new LongArrayList();
    state.store.scan(
        query.getBefore() == 0 ? Keys.SWEEPS : Keys.sweep(query.getBefore() - 1),
        Keys.after(Keys.SWEEPS),
        (key, _) -> ids.add(~Keys.lastNumber(key)) && ids.size() < limit);
    for (long id : ids.toLongArray()) {
      BatchHeader whole = Objects.requireNonNull(state.batches.find(id)).header();
      BatchHeader.Builder header = BatchHeader.newBuilder().setSubmittedMs(whole.getSubmittedMs());
      header.getSpecBuilder().setQueue(whole.getSpec().getQueue());
      reply
          .addPartsBuilder()
          .setBatch(id)
          .setHeader(header)
          .setHeaderBytes(whole.getSerializedSize());
    }
  }

  private void checkpoint(JobRef ref, QueryReply.Builder reply) {
    reply.setMissing(batchOf(ref) == null).setCheckpoint(Checkpoint.getDefaultInstance());
    Started job = state.batches.started(ref.getBatch(), ref.getIndex());
    Ended record =
        reply.getMissing() || job != null
            ? null
            : state.records.find(ref.getBatch(), ref.getIndex());
    if (job != null && job.checkpointSequence() != 0) {
      reply.setCheckpoint(state.checkpoints.read(job));
    } else if (record != null && record.hasCheckpoint()) {
      long sequence = record.getCheckpoint().getSequence();
      reply.setCheckpoint(state.checkpoints.readStored(ref.getBatch(), ref.getIndex(), sequence));
    }
  }

  private void actions(long from, QueryReply.Builder reply) {
    AtomicInteger bytes = new AtomicInteger();
    state.store.scan(
        Keys.action(from),
        Keys.after(Keys.ACTIONS),
        (_, action) ->
            reply.addActions(Codecs.parse(Action.parser(), action)).getActionsCount()
                    < ACTIONS_IN_REPLY
                && bytes.addAndGet(action.length) < ACTION_BYTES_IN_REPLY);
    reply.setPosition(from + reply.getActionsCount());
    reply.setCaughtUp(reply.getPosition() >= state.actions);
  }

  private void place(JobRef ref, QueryReply.Builder reply) {
    Batch batch = batchOf(ref);
    if (batch == null) {
      reply.setMissing(true);
      return;
    }
    Place.Builder place = reply.getPlaceBuilder().setBlocked(batch.blocked);
    Pool pool = batch.poolOf(ref.getIndex());
    if (pool != null && batch.isStartable(pool.kind())) {
      place.setLane(batch.laneKey(pool.kind()));
    }
    Started job = batch.started(ref.getIndex());
    if (job != null && job.phase() == Phase.PHASE_BACKING_OFF) {
      place.setBackoffMs(Math.max(1, job.deadlineMs() - state.now.clockMs));
    }
  }
}
