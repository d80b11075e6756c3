package squall.core.command;

import squall.api.Verb;
import squall.core.model.Codecs;
import squall.core.proto.Act;
import squall.core.proto.Delivered;
import squall.core.proto.Filter;
import squall.core.proto.KeyRecord;
import squall.core.proto.Notice;
import squall.core.proto.Order;
import squall.core.proto.OrderReply;
import squall.core.proto.Parcel;
import squall.core.proto.Ruling;
import squall.core.proto.Watch;
import squall.core.query.FamilyGate;
import squall.core.query.RowFilters;
import squall.core.query.Selection;
import squall.core.query.SourceReads;
import squall.core.state.Branches;
import squall.core.state.PartitionView;
import squall.core.state.State;
import squall.core.state.batch.Batch;
import squall.core.state.dependencies.Prerequisites;

/** Carries out every command that is not about a lease, at most once for each key. */
public final class Orders {
  private final State state;
  private final Leases leases;
  private final BatchCommands submissions;
  private final Actions actions;
  private final LostSweeps lostSweeps;
  private final Prerequisites.Gate gate;

  public Orders(State state, Leases leases, RowFilters rowFilters) {
    this.leases = leases;
    this.state = state;
    Selection all = rowFilters.selection(Filter.getDefaultInstance());
    gate = new FamilyGate(all);
    submissions =
        new BatchCommands(state, gate, new SourceReads(new PartitionView(state), rowFilters));
    actions = new Actions(state, submissions, rowFilters);
    lostSweeps = new LostSweeps(state, submissions, this::settle);
  }

  public OrderReply obey(Order order) {
    KeyRecord known = state.keys.find(order.getKey());
    OrderReply earlier = state.keys.earlierReply(order, known);
    if (earlier != null) {
      state.keys.noteRepeat(order);
      return earlier;
    }
    OrderReply reply = carryOut(order).build();
    if (reply.getRuling() == Ruling.RULING_ACCEPTED) {
      reply = state.keys.remember(order, reply, known);
      if (order.hasAudit()) {
        state.record(
            order.getAudit().toBuilder().setAtMs(state.now.wallMs()).setBy(order.getBy()).build());
      }
    }
    return reply;
  }

  /** Passes on what an entry has brought about, and carries on with the dependants that are due. */
  public void followUp(boolean inTick) {
    if (state.now.format() < 3) {
      return;
    }
    if (inTick) {
      state.watches.take().forEach(this::convert);
      state.repairs.doSome();
    }
    state.dependants.settleSome(inTick, this::settle);
    state.dependants.ask();
    state.prerequisites.announce(gate);
  }

  /** A sweep's part that was released may have waited for room by itself. */
  private void settle(Batch dependant, Act act) {
    if (state.now.isHomeOf(dependant.id)) {
      actions.onWhole(dependant, act);
    } else {
      actions.onPart(dependant.id, act);
    }
  }

  /** Whether ticks have some following up to do. */
  public boolean isBehind() {
    return !state.dependants.due().isEmpty() || !state.watches.isEmpty();
  }

  private void convert(Watch watch) {
    Batch batch = state.batches.find(watch.getBatch());
    if (batch != null) {
      state.dependants.add(batch);
    }
    if (batch != null && watch.getMaxFailures() > 0) {
      state.outbox.post(Notice.newBuilder().setSweep(batch.id).setRecount(true));
      state.failureLimits.enforce(batch);
    }
  }

  private OrderReply.Builder carryOut(Order order) {
    OrderReply.Builder reply = OrderReply.newBuilder();
    switch (order.getKindCase()) {
      case SUBMIT -> reply = submissions.submit(order);
      case STAGE ->
          reply.setRuling(
              state.rows.stage(order.getStage())
                  ? Ruling.RULING_ACCEPTED
                  : Ruling.RULING_KEY_CONFLICT);
      case ACT_ON_BATCH -> reply = actions.onBatch(order.getActOnBatch());
      case ACT_ON_QUEUE -> {
        reply = actions.onQueue(order.getActOnQueue());
        state.noteAction(order.getActions(), reply.getNextBatch() == 0 && !order.getProvisional());
      }
      case SET_POLICY -> {
        Ruling ruling = state.policies.judge(order.getSetPolicy());
        if (ruling != Ruling.RULING_ACCEPTED) {
          return reply.setRuling(ruling);
        }
        long recorded = order.hasAudit() ? state.actionsWithNext() : 0;
        state.noteAction(recorded, true);
        reply
            .setNotice(state.policies.set(order.getSetPolicy(), recorded))
            .setChanged(order.getSetPolicy().getChanged());
      }
      case INQUIRE -> reply.setReview(leases.reviews.inquire(order.getInquire()));
      case SET_BRAKED -> reply.setNotice(state.policies.setBrake(order.getSetBraked()));
      case DELETE_SWEEPS -> reply = actions.deleteSweeps(order.getDeleteSweeps());
      case DELIVER ->
          reply.setChanged(hear(Parcel.newBuilder().addNotices(order.getDeliver()).build()));
      case PARCEL -> reply.setChanged(hear(order.getParcel()));
      case DELIVERED -> delivered(order.getDelivered());
      case TOUCH -> reply.setRuling(leases.touch(order.getTouch()));
      case RECALL -> leases.recall(order.getRecall());
      case WEBHOOK_STEPS -> state.webhookEvents.take(order.getWebhookSteps().getStepsList());
      case RERUN_CHECKED -> submissions.rerunChecked(order.getRerunChecked());
      case LANE_ROOM -> state.dependants.setRoom(order.getLaneRoom());
      case OBJECTS -> reply.setRuling(state.objects.obey(order.getObjects(), order.getBy()));
      case EARLIER_READ -> {
        Batch batch = state.batches.find(order.getEarlierRead().getBatch());
        if (batch != null && !batch.hasEnded()) {
          state.transitions.noteEarlierRead(batch, order.getEarlierRead());
        }
      }
      case LEND -> state.policies.lend(order.getLend());
      case REPEAT -> reply.setRuling(Ruling.RULING_NO_SUCH_JOB);
      case KIND_NOT_SET -> reply.setActions(order.hasAudit() ? state.actionsWithNext() : 0);
    }
    return reply;
  }

  private long hear(Parcel parcel) {
    return state.outbox.hear(parcel, this::heed, state.repairs::announceLoss);
  }

  /** Returns the figure that the notice's sender adds up. */
  private long heed(Notice notice) {
    switch (notice.getKindCase()) {
      case ACT -> {
        if (waivesUnseenLoss(notice)
            || state.batches.find(notice.getSweep()) == null
            || !state.sweepActs.take(notice)) {
          return 0;
        }
        if (notice.getCountedFailuresCount() > 0) {
          lostSweeps.beforeCancel(notice);
        }
        return actions.onPart(notice.getSweep(), notice.getAct());
      }
      case POLICY -> {
        state.noteAction(notice.getActions(), true);
        return state.policies.hearPolicy(notice);
      }
      case INSTALL -> {
        // A home that has gone back may send again what a repair has installed since.
        if (state.now.format() < 4 || state.batches.find(notice.getSweep()) == null) {
          submissions.install(notice.getSweep(), notice.getInstall());
        }
      }
      case BRAKED -> state.policies.hearBrake(notice);
      case PERMITS -> state.policies.receive(notice.getPermits());
      case AWAIT ->
          state.prerequisites.await(
              notice.getSweep(), Codecs.bitmap(notice.getAwait()), notice.getFrom(), gate);
      case ENDINGS ->
          state.dependants.hear(notice.getSweep(), notice.getEndings(), notice.getFrom());
      case FAILURES ->
          state.failureLimits.hear(notice.getSweep(), notice.getFailures(), notice.getFrom());
      case RECOUNT -> state.failureLimits.enforce(notice.getSweep());
      case GREETING -> Branches.hearGreeting(notice, state);
      case WELCOME -> Branches.hearWelcome(notice, state.now);
      case LOSS -> state.repairs.begin();
      case ASK_POLICY -> state.policies.tellIfUnknown(notice.getAskPolicy());
      case HELD -> lostSweeps.hearHeld(notice.getHeld(), notice.getFrom());
      case DELETED -> lostSweeps.hearDeleted(notice.getSweep());
      case LACKING -> lostSweeps.hearLacking(notice.getSweep(), notice.getFrom());
      case REINSTALL -> lostSweeps.reinstall(notice.getSweep(), notice.getReinstall());
      case KIND_NOT_SET -> {}
    }
    return 0;
  }

  /** A waiver may have waited in its home's outbox while this partition lost its servers. */
  private boolean waivesUnseenLoss(Notice notice) {
    return state.now.format() >= 7
        && notice.getAct().getVerb() == Verb.VERB_WAIVE_LOSS
        && Branches.mayBeFromBefore(notice, state.now);
  }

  private void delivered(Delivered delivered) {
    Notice notice = state.outbox.delivered(delivered);
    if (notice != null && notice.hasPolicy()) {
      state.policies.delivered(notice.getPolicy(), state.outbox.changed(notice.getSequence()));
    }
  }
}
