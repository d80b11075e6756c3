package squall.core.command;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import com.google.protobuf.ByteString;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.roaringbitmap.RoaringBitmap;
import squall.api.After;
import squall.api.JobSpec;
import squall.api.StoreNeeds;
import squall.core.model.BatchIds;
import squall.core.model.Codecs;
import squall.core.model.IndexRanges;
import squall.core.model.Materials;
import squall.core.proto.BatchHeader;
import squall.core.proto.BatchProgress;
import squall.core.proto.NewBatch;
import squall.core.proto.Notice;
import squall.core.proto.Order;
import squall.core.proto.OrderReply;
import squall.core.proto.Ruling;
import squall.core.proto.Staged;
import squall.core.proto.Submit;
import squall.core.proto.Succession;
import squall.core.proto.SweepDefinition;
import squall.core.proto.Totals;
import squall.core.query.SourceReads;
import squall.core.replay.OldSuccessions;
import squall.core.state.ApplyContext;
import squall.core.state.Branches;
import squall.core.state.State;
import squall.core.state.batch.Batch;
import squall.core.state.batch.SingleJob;
import squall.core.state.dependencies.Prerequisites;
import squall.core.state.sweep.Families;
import squall.core.state.sweep.SweepLists;

/** How batches come into a partition, and how they are forgotten. */
final class BatchCommands {
  /** A batch's leases are reckoned by its largest job, so its jobs are alike in size. */
  private static final int SMALL_JOB_BYTES = 512;

  private static final int MOST_TIMES_SMALLER = 16;

  private final State state;
  private final ApplyContext now;
  private final Prerequisites.Gate gate;
  private final SourceReads sources;

  BatchCommands(State state, Prerequisites.Gate gate, SourceReads sources) {
    this.sources = sources;
    this.gate = gate;
    this.state = state;
    now = state.now;
  }

  OrderReply.Builder submit(Order order) {
    OrderReply.Builder reply = OrderReply.newBuilder();
    if (!hasAllSettings(order.getSubmit())) {
      return reply.setRuling(Ruling.RULING_SETTINGS_UNKNOWN);
    }
    for (NewBatch submitted : order.getSubmit().getBatchesList()) {
      if (!submitted.getSettingsId().isEmpty()) {
        submitSingle(submitted, order, reply);
        continue;
      }
      BatchHeader header = stamp(submitted.getHeader(), order);
      SweepDefinition sweep = header.getSweep();
      if (sweep.getRerunOf() != 0 && !canBeRerun(sweep.getRerunOf())) {
        return reply.setRuling(Ruling.RULING_NO_SUCH_JOB);
      }
      if (now.format() >= 3 && !rowsAreAsChecked(sweep, order.getSubmit())) {
        return reply.setRuling(Ruling.RULING_ROWS_CHANGED);
      }
      long id = state.nextBatchId(header.hasSweep(), sweep.getSpread());
      Batch batch =
          header.hasSweep() ? submitSweep(id, header, reply) : submitJobs(id, header, submitted);
      state.files.claim(batch, order.getSubmit().getFiles());
      if (now.format() >= 3) {
        state.dependants.add(batch);
        state.dependants.addWebhook(batch);
      } else {
        state.watches.begin(batch);
      }
      if (now.format() >= 12 && sweep.getRerunOf() != 0 && waits(header.getSpec())) {
        state.queues.changeTotals().addUncheckedReruns(id);
      }
      reply.addBatches(id);
    }
    return reply;
  }

  private static boolean waits(JobSpec spec) {
    return !After.of(spec).isEmpty() || !spec.getAfterEach().isEmpty();
  }

  void rerunChecked(long rerun) {
    Totals.Builder totals = state.queues.changeTotals();
    List<Long> others = totals.getUncheckedRerunsList().stream().filter(id -> id != rerun).toList();
    totals.clearUncheckedReruns().addAllUncheckedReruns(others);
  }

  private boolean hasAllSettings(Submit submit) {
    Set<ByteString> given = new HashSet<>(0);
    for (NewBatch submitted : submit.getBatchesList()) {
      ByteString id = submitted.getSettingsId();
      if (submitted.hasHeader()) {
        given.add(id);
      } else if (!given.contains(id) && state.openBatches.latest(id) == null) {
        return false;
      }
    }
    return true;
  }

  private void submitSingle(NewBatch submitted, Order order, OrderReply.Builder reply) {
    Batch batch = batchFor(submitted, order);
    SingleJob job =
        state.singles.add(
            batch, now.wallMs(), state.completions.end(), order.getKey(), submitted.getJob());
    state.transitions.admit(batch, job);
    while (reply.getFirstIndexesCount() < reply.getBatchesCount()) {
      reply.addFirstIndexes(0);
    }
    reply.addBatches(batch.id).addFirstIndexes(job.index);
  }

  /** A new batch takes over the settings of the last. */
  private Batch batchFor(NewBatch single, Order order) {
    Batch latest = state.openBatches.latest(single.getSettingsId());
    BatchHeader settings = latest == null ? single.getHeader() : latest.header();
    int bytes = Math.max(SMALL_JOB_BYTES, single.getJob().size());
    int most = settings.getLargestRowBytes();
    if (latest != null
        && state.openBatches.isOpen(latest)
        && settings.getStrictSetup() == wouldHaveStrictSetup(settings)
        && bytes <= most
        && bytes >= most / MOST_TIMES_SMALLER) {
      return latest;
    }
    BatchHeader header =
        stamp(settings, order).toBuilder()
            .clearKey()
            .setSettingsId(single.getSettingsId())
            .setLargestRowBytes(Math.max(SMALL_JOB_BYTES, 2 * single.getJob().size()))
            .build();
    Batch batch = create(state.nextSinglesId(), header, new RoaringBitmap());
    state.openBatches.opened(batch);
    return batch;
  }

  private boolean canBeRerun(long sweep) {
    Batch original = state.batches.find(sweep);
    return original != null && !original.header().getFilesLost();
  }

  private BatchHeader stamp(BatchHeader given, Order order) {
    BatchHeader.Builder header =
        given.toBuilder().setSubmittedMs(now.wallMs()).setSubmittedBy(order.getBy());
    if (now.format() >= 4) {
      header.setActionsBefore(state.actionsReached());
    }
    header.setStrictSetup(wouldHaveStrictSetup(given));
    if (mayBeSealed(given)) {
      header.setRestoredMs(now.branch().getRestoredMs());
    }
    Batch original =
        now.format() >= 10 && given.getSweep().getRerunOf() != 0
            ? state.batches.find(given.getSweep().getRerunOf())
            : null;
    if (original != null) {
      header
          .setSpec(withSameInputs(header.getSpec(), original))
          .getSweepBuilder()
          .setAfterUnsettled(true);
    }
    return header.setKey(order.getKey()).build();
  }

  private boolean wouldHaveStrictSetup(BatchHeader header) {
    String script = header.getSpec().getSetupScript();
    if (now.format() < 10 || script.isEmpty()) {
      return false;
    }
    long rerunOf = header.getSweep().getRerunOf();
    Batch original = rerunOf == 0 ? null : state.batches.find(rerunOf);
    return original == null
        || original.header().getStrictSetup()
        || !script.equals(original.spec().getSetupScript());
  }

  private JobSpec withSameInputs(JobSpec rerun, Batch original) {
    if (rerun.getInputsList().equals(original.spec().getInputsList())) {
      return rerun;
    }
    List<JobSpec> others = Lists.newArrayList(original.spec());
    state.families.relatives(original).forEach(relative -> others.add(relative.spec()));
    return Materials.withSameInputs(rerun, others);
  }

  /** A part of such a sweep never runs if a lost history may have had it. */
  private boolean mayBeSealed(BatchHeader header) {
    return now.format() >= 10 && header.getSweep().getSpread() && header.getSpec().getAtMostOnce();
  }

  /**
   * A delete takes rows from other partitions only after it has changed their version here. A rerun
   * needs no check, as its original has them.
   */
  private boolean rowsAreAsChecked(SweepDefinition sweep, Submit submit) {
    if (sweep.getRowsId().isEmpty() || sweep.getRerunOf() != 0) {
      return true;
    }
    Staged staged = state.rows.staged(sweep.getRowsId());
    return staged.getPages() > 0
        && (!submit.hasRowsVersion() || submit.getRowsVersion() == staged.getVersion());
  }

  private Batch submitJobs(long id, BatchHeader header, NewBatch submitted) {
    state.rows.putCommands(id, submitted.getPagesList());
    return create(id, header, RoaringBitmap.bitmapOfRange(0, submitted.getCount()));
  }

  /** This one entry commits the whole sweep. The other partitions get their parts by notice. */
  private Batch submitSweep(long id, BatchHeader header, OrderReply.Builder reply) {
    SweepDefinition sweep = header.getSweep();
    if (sweep.getSpread()) {
      reply.setNotice(state.outbox.post(Notice.newBuilder().setSweep(id).setInstall(header)));
    }
    reply.setChanged(sweep.getTotal());
    return install(id, header);
  }

  /** Makes this partition's part of a sweep, which may be empty. */
  Batch install(long id, BatchHeader header) {
    return install(id, header, null);
  }

  /** The same, with all its jobs cancelled if there is a reason. */
  Batch install(long id, BatchHeader given, @Nullable String cancelReason) {
    BatchHeader header = now.isHomeOf(id) || now.format() < 6 ? given : state.noteArrival(given);
    SweepDefinition sweep = header.getSweep();
    if (sweep.getSpread() && sweep.getIndexes().isEmpty() && now.format() >= 4) {
      state.batches.keepIndexes(id, sweep.getIndexBitmap());
    }
    RoaringBitmap indexes =
        sweep.getIndexes().isEmpty()
            ? Codecs.bitmap(sweep.getIndexBitmap())
            : IndexRanges.parse(sweep.getIndexes());
    if (sweep.getSpread()) {
      indexes = IndexRanges.share(indexes, BatchIds.home(id), now.partition, now.partitions);
    }
    boolean hasRows = sweep.getRowsId().isEmpty() || state.rows.claim(sweep.getRowsId(), indexes);
    Batch batch =
        create(
            id, header.toBuilder().setSweep(sweep.toBuilder().clearIndexBitmap()).build(), indexes);
    state.families.add(batch);
    if (cancelReason != null) {
      state.transitions.cancel(batch, batch.all(), cancelReason);
    }
    state.dependants.addEach(batch);
    if (!hasRows && now.format() >= 3) {
      // Its notice was held up until they had expired. Without them a job would run wrongly.
      state.transitions.cancel(batch, batch.all(), "its row had expired when the sweep reached it");
    }
    return batch;
  }

  /** What another partition needs to install a spread sweep. Formats up to 3 kept no bitmap. */
  Optional<BatchHeader> headerWithIndexes(Batch part) {
    BatchHeader header = state.rows.products.whole(part);
    SweepDefinition.Builder sweep = header.getSweep().toBuilder();
    return sweep.getIndexes().isEmpty()
        ? state
            .batches
            .keptIndexes(part.id)
            .map(bitmap -> header.toBuilder().setSweep(sweep.setIndexBitmap(bitmap)).build())
        : Optional.of(header);
  }

  private Batch create(long id, BatchHeader header, RoaringBitmap jobs) {
    BatchProgress progress =
        BatchProgress.newBuilder()
            .setTotal(jobs.getCardinality())
            .setBlocked(!After.of(header.getSpec()).isEmpty())
            .setJournalStart(state.completions.end())
            .setMarksCancels(now.format() >= 10 && header.hasSweep())
            .build();
    int branch = Branches.ofNewBatch(id, header.getSubmittedMs(), now);
    // A parsed header shares the memory of its whole log entry, which it would keep alive.
    byte[] bytes =
        state.rows.products.setApart(id, header).toBuilder()
            .setBranch(branch)
            .setAfterLoss(now.branch().getLastLoss())
            .setNewerThanLoss(mayBeSealed(header) && Branches.isNewerThanLoss(id, header, now))
            .build()
            .toByteArray();
    BatchHeader own = Codecs.parse(BatchHeader.parser(), bytes);
    Batch batch = state.batches.create(id, own, progress);
    if (own.hasSweep() && now.isHomeOf(id)) {
      SweepLists.add(state.store, batch);
    }
    state.objects.created(batch);
    Batch original = state.families.original(batch);
    if (original != null
        && (now.format() >= 10 || Families.runSameTests(batch.header(), original.header()))) {
      state.objects.standsFor(batch, original);
    }
    state.transitions.admit(batch, jobs);
    if (original != null) {
      new UpdateOrders(state).inherit(batch, original);
    }
    return batch;
  }

  /** Deletes those of some single jobs that have ended and are old enough, and returns how many. */
  int deleteSingles(Batch batch, RoaringBitmap among, long olderThanMs) {
    List<SingleJob> records = state.singles.getAll(batch, batch.endedAmong(among));
    records.removeIf(job -> !isOld(job.submittedMs(), olderThanMs));
    if (records.isEmpty()) {
      return 0;
    }
    RoaringBitmap jobs = new RoaringBitmap();
    records.forEach(job -> jobs.add(job.index));
    state.noteDelete(batch);
    state.deletedKeys.add(batch, records);
    state.wholeQueues.list(batch);
    state.prerequisites.deleted(batch, jobs, gate);
    if (jobs.getCardinality() < batch.total()) {
      state.batches.deleteSome(batch, jobs);
    } else {
      state.openBatches.deleted(batch);
      state.pruner.deleted(batch.nextIndex());
      state.batches.delete(batch);
    }
    return jobs.getCardinality();
  }

  boolean isOld(long submittedMs, long olderThanMs) {
    return Math.max(0, now.wallMs() - submittedMs) >= olderThanMs;
  }

  /** Its jobs must all have ended. */
  void delete(Batch batch) {
    if (now.format() >= (batch.reruns().isEmpty() ? 11 : 10)
        && StoreNeeds.forResult(batch.spec())) {
      // Earlier formats left some of these out.
      for (Batch rerun : Iterables.skip(state.families.members(batch), 1)) {
        state.objects.standsFor(rerun, requireNonNull(state.families.original(rerun)));
      }
      Succession runs = sources.succession(batch, batch.all());
      state.objects.keepSuccession(
          batch, now.format() == 10 ? OldSuccessions.inFormat10(runs) : runs);
    }
    ByteString rowsId = batch.header().getSweep().getRowsId();
    if (!rowsId.isEmpty()) {
      state.rows.release(rowsId);
    }
    if (now.isHomeOf(batch.id)) {
      state.keys.batchDeleted(batch.header());
      state.files.release(batch);
      state.watches.change(batch.id, watch -> watch.clearAfter().clearMaxFailures());
    }
    state.noteDelete(batch);
    state.prerequisites.deleted(batch, gate);
    state.dependants.deleted(batch);
    state.failureLimits.deleted(batch);
    state.rows.products.delete(batch);
    state.losses.deleted(batch);
    state.sweepActs.deleted(batch.id);
    state.objects.deleted(batch);
    state.records.forget(batch);
    state.batches.delete(batch);
    if (batch.header().hasSweep() && now.isHomeOf(batch.id)) {
      SweepLists.remove(state.store, batch);
    }
    state.families.remove(batch);
  }
}
