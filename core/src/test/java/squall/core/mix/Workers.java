package squall.core.mix;

import static squall.core.mix.Feature.FILES;
import static squall.core.mix.Feature.FUZZ;
import static squall.core.mix.Feature.LATE;
import static squall.core.mix.Feature.MANY_WORKERS;
import static squall.core.mix.Feature.MARATHON;
import static squall.core.mix.Feature.NAMELESS;
import static squall.core.mix.Feature.ODD_NUMBERS;
import static squall.core.mix.Feature.RECALL;
import static squall.core.mix.Feature.REPORTS;
import static squall.core.mix.Feature.REVIEWS;
import static squall.core.mix.Feature.SAVES;
import static squall.core.mix.Feature.TROUBLE;
import static squall.core.mix.Feature.WILD;

import com.google.protobuf.ByteString;
import com.google.protobuf.Message;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import squall.api.Case;
import squall.api.CaseReport;
import squall.api.CaseReports;
import squall.api.CaseState;
import squall.api.Cause;
import squall.api.Checkpoint;
import squall.api.CompleteRequest;
import squall.api.FailedCases;
import squall.api.JobSpec;
import squall.api.Lease;
import squall.api.ObjectRef;
import squall.api.Outcome;
import squall.api.OwedCase;
import squall.api.SavedFailures;
import squall.api.Stored;
import squall.api.StoredFile;
import squall.core.mix.Mix.Held;
import squall.core.model.EncodedLeases;
import squall.core.model.JobId;
import squall.core.model.ObjectName;
import squall.core.model.Shapes;
import squall.core.proto.Commands;
import squall.core.proto.Finish;
import squall.core.proto.Grant;
import squall.core.proto.Inquire;
import squall.core.proto.LaneHint;
import squall.core.proto.Order;
import squall.core.proto.Placement;
import squall.core.proto.Replies;
import squall.core.proto.Save;
import squall.core.proto.Touch;
import squall.core.proto.Troubled;
import squall.core.proto.Verdict;

/** Takes leases, and ends or keeps them in every way that a worker can. */
final class Workers {

  private final Mix mix;
  private final Dice dice;
  private final List<Held> referred = new ArrayList<>();
  private final Map<String, Long> sequences = new HashMap<>();

  Workers(Mix mix) {
    this.mix = mix;
    dice = mix.dice;
  }

  int lease(int at, int count, boolean everyLane) {
    List<LaneHint> lanes = mix.hints(at).getLanesList();
    int before = mix.leases.size();
    for (LaneHint lane : everyLane || lanes.isEmpty() ? lanes : List.of(dice.any(lanes))) {
      Placement placement = lane.getKey().getShape().getPlacement();
      String worker = "w" + dice.below(dice.has(MANY_WORKERS) ? 200 : dice.has(REVIEWS) ? 3 : 2);
      worker = dice.may(NAMELESS, 3) ? "" : worker;
      while (placement.getNotOnList().contains(worker)) {
        worker = "w" + dice.below(1_000);
      }
      worker = placement.getOnlyOn().isEmpty() ? worker : placement.getOnlyOn();
      int secret = worker.isEmpty() || worker.equals("w1") ? 0 : worker.hashCode();
      Grant.Builder grant =
          Grant.newBuilder().setLane(lane.getId()).setCount(count).setWorker(worker);
      grant
          .setHolder(secret)
          .setProbes(dice.oneIn(4) ? 1 + dice.below(2) : 0)
          .setSlotPrice(dice.oneIn(2) ? 0 : 1_000);
      grant.setUploadsWithSecret(secret != 0).setEnoughBytes(!everyLane && dice.oneIn(8) ? 1 : 0);
      grant.setMinLength(!everyLane && dice.oneIn(5) ? lane.getLength() : 0);
      long shipment = dice.anyLong();
      Replies replies = mix.apply(at, Commands.newBuilder().setShipment(shipment).addGrants(grant));
      for (Lease lease : EncodedLeases.decode(replies.getGrants(0).getLeasesList())) {
        mix.note(
            () ->
                "   -> "
                    + lease.getJobId()
                    + " epoch "
                    + lease.getEpoch()
                    + (lease.hasProvisional() ? " records" : ""));
        mix.leases.add(new Held(lease, worker, secret, shipment));
      }
    }
    return mix.leases.size() - before;
  }

  void report() {
    if (mix.leases.isEmpty()) {
      return;
    }
    Held held = dice.recent(mix.leases, dice.oneIn(4) ? 30 : 6);
    JobId job = mix.id(held);
    int at = job.partition(mix.partitions);
    Finish.Builder finish =
        mix.shard(at).report(held.lease()).setHolder(held.secret()).setInstance(dice.below(2));
    Outcome doubt = Outcome.OUTCOME_MACHINE_IN_DOUBT;
    Outcome released = Outcome.OUTCOME_RELEASED;
    boolean records = held.lease().hasProvisional() && !dice.has(WILD);
    JobSpec spec = held.lease().getSpec();
    boolean ends = true;
    int kind = dice.below(24);
    if (records && kind > 3) {
      finish.setCompleted(recorded(held));
    } else if (kind == 0) {
      finish.setReleased(handBack(released));
    } else if (kind == 1) {
      mix.note(() -> "renews " + held.lease().getJobId());
      mix.shard(at).renew(held.lease());
      return;
    } else if (kind == 2 && dice.has(RECALL)) {
      Touch.Builder touch =
          Touch.newBuilder()
              .setBatch(job.batch())
              .setIndex(job.index())
              .setEpoch(held.lease().getEpoch());
      mix.order(
          at,
          dice.oneIn(2)
              ? Order.newBuilder().setRecall(held.shipment())
              : Order.newBuilder().setTouch(touch));
      return;
    } else if (kind == 3 && dice.has(TROUBLE)) {
      switch (dice.below(4)) {
        case 0 -> finish.setShutDown(handBack(released));
        case 1 -> finish.setTermToAll(handBack(released).setCause(Cause.CAUSE_TERM_TO_ALL));
        case 2 -> finish.setUndelivered(handBack(released));
        default -> finish.setStoppedWorker(handBack(released).setCause(Cause.CAUSE_STOPPED_WORKER));
      }
    } else if (kind <= 5 && dice.has(SAVES)) {
      save(at, held);
      return;
    } else if (kind >= 6 && kind <= 8 && dice.has(TROUBLE)) {
      switch (dice.below(4)) {
        case 0 -> finish.setNoRoom(handBack(released).setCause(Cause.CAUSE_NO_ROOM));
        case 1 -> finish.setMoved(handBack(released));
        default ->
            finish.setTroubled(
                Troubled.newBuilder()
                    .setReport(handBack(doubt).setExitCode(dice.below(2)))
                    .setExited(dice.oneIn(2)));
      }
    } else if (kind <= 10 && (spec.getSliceMs() != 0 || dice.may(WILD, 4)) && dice.oneIn(2)) {
      finish.setSliced(handBack(released));
    } else if (kind <= 11 && (spec.getMemoryUpToMib() != 0 || dice.may(WILD, 4)) && dice.oneIn(2)) {
      finish.setOutgrew(handBack(released).setCause(Cause.CAUSE_OUTGREW_MEMORY));
    } else if (kind <= 12 && (Shapes.hasSetup(spec) || dice.may(WILD, 4)) && dice.oneIn(2)) {
      finish.setSetupFailed(handBack(Outcome.OUTCOME_SETUP_FAILED));
    } else if (kind <= 13 && (spec.getReportsCount() > 0 || dice.may(WILD, 4)) && dice.oneIn(2)) {
      owe(finish);
      ends = false;
    } else if (kind == 14 && dice.has(LATE)) {
      switch (dice.below(3)) {
        case 0 -> finish.setOutlived(true);
        case 1 -> finish.setFailedUnheard(handBack(released).setExitCode(1));
        default -> {
          Stored.Builder left = result(held, 0).getStored().toBuilder().clearReport();
          finish.setLastWords(
              dice.oneIn(2) ? handBack(released) : handBack(released).setStored(left));
        }
      }
    } else if (kind <= 16 && dice.has(REVIEWS) && dice.oneIn(2)) {
      finish.setProvisional(withSave(held, result(held, dice.of(0, 1, 1, 1, 2, 77))));
      referred.add(held);
      ends = false;
    } else if (kind <= 21 && dice.has(REVIEWS)) {
      boolean second = held.lease().getSecondRun() || dice.may(WILD, 3);
      if (second && dice.oneIn(2)) {
        finish
            .getPassedAgainBuilder()
            .setReport(handBack(released))
            .setResult(result(held, dice.of(0, 0, 0, spec.getSkipOnCount() * 77)));
      } else if (dice.oneIn(8)) {
        finish.setErased(handBack(doubt));
      } else {
        finish
            .getReferredBuilder()
            .setReport(handBack(doubt).setExitCode(1))
            .setResult(withSave(held, result(held, dice.of(1, 1, 1, 3))));
        referred.add(held);
      }
    } else {
      finish.setCompleted(result(held, dice.of(0, 0, 1, 1, 1, 2, 77)));
    }
    if (mix.format() < 11
        && (finish.hasNoRoom()
            || finish.hasMoved()
            || finish.hasOutgrew()
            || finish.hasOwed()
            || finish.hasOutlived())) {
      return;
    }
    if (dice.has(MARATHON)
        && finish.hasCompleted()
        && finish.getCompleted().getExitCode() % 77 == 0
        && !dice.oneIn(20)) {
      return;
    }
    mix.apply(at, Commands.newBuilder().addFinishes(finish));
    if (ends && !dice.may(LATE, 4)) {
      mix.leases.remove(held);
    }
  }

  private void owe(Finish.Builder finish) {
    for (int i = 1 + dice.below(2); i > 0; i--) {
      long key = 1L + dice.below(3);
      finish
          .getOwedBuilder()
          .addCasesBuilder()
          .setKey(key)
          .addIds(key)
          .setKindValue(dice.of(0, 0, 1, 2, 3, 4))
          .setStandingValue(dice.below(2))
          .setFailed(aCase(CaseState.CASE_STATE_FAILED))
          .setAlone(dice.oneIn(2))
          .setReading(dice.below(3))
          .setForbidsSkips(dice.oneIn(5));
      if (dice.may(FUZZ, 2)) {
        OwedCase.Builder odd =
            fuzz(OwedCase.newBuilder(), 0).clearEpoch().clearWorker().clearRun().clearErased();
        odd.setKey(dice.of(key, -1L))
            .clearIds()
            .addIds(key)
            .setKindValue(dice.below(5))
            .setStandingValue(dice.below(2));
        odd.getFailedBuilder().setName(odd.getFailed().getName() + "n");
        finish.getOwedBuilder().addCases(odd);
      }
    }
  }

  void inquire() {
    if (referred.isEmpty()) {
      return;
    }
    Held held = dice.recent(referred, 6);
    JobId job = mix.id(held);
    Inquire.Builder inquiry = Inquire.newBuilder().setBatch(job.batch()).setIndex(job.index());
    inquiry
        .setEpoch(held.lease().getEpoch())
        .setHolder(held.secret())
        .setStepValue(dice.of(0, 1, 1, 2, 3, 3));
    mix.order(
        job.partition(mix.partitions),
        Order.newBuilder().setInquire(inquiry.setSuspect(dice.oneIn(6) ? held.worker() : "")));
  }

  /** Passes every job that can start. A first grant may only drop entries whose jobs have left. */
  void passAll(int at) {
    mix.leases.clear();
    for (int turns = 0; turns < 2_000 && (lease(at, 1_000, true) > 0 || turns < 2); turns++) {
      Commands.Builder ends = Commands.newBuilder();
      for (Held held : mix.leases) {
        Verdict.Builder pass = Verdict.newBuilder().setOutcome(Outcome.OUTCOME_SUCCEEDED);
        if (held.lease().getSpec().getReportsCount() > 0) {
          CaseReport.Builder report =
              pass.getStoredBuilder().getReportBuilder().setEpoch(held.lease().getEpoch());
          report
              .addAllHeldTo(held.lease().getOwed().getRunsList())
              .getCountsBuilder()
              .setTotal(1)
              .setPassed(1);
        }
        ends.addFinishes(
            mix.shard(at)
                .report(held.lease())
                .setHolder(held.secret())
                .setCompleted(held.lease().hasProvisional() ? recorded(held) : pass));
      }
      mix.apply(at, ends);
      mix.leases.clear();
    }
  }

  private void save(int at, Held held) {
    long sequence = nextSequence(held);
    ByteString data = ByteString.copyFromUtf8("state " + dice.below(3));
    boolean byReference = dice.may(FILES, 2);
    boolean wrapped = dice.may(REPORTS, 2);
    String name =
        new ObjectName.Saved(Mix.CLUSTER, mix.id(held), held.lease().getEpoch(), sequence)
            .toString();
    ObjectRef object = ObjectRef.newBuilder().setName(name).setBytes(9).setSha256(Mix.SHA).build();
    Checkpoint.Builder whole =
        byReference
            ? Checkpoint.newBuilder().setObject(object)
            : Checkpoint.newBuilder().setData(data);
    if (wrapped) {
      SavedFailures.Builder failures =
          whole.getFailuresBuilder().setTooMany(dice.oneIn(8)).setFromEpoch(dice.below(2));
      IntStream.range(0, dice.below(3)).forEach(i -> failures.addKeys(i + 1));
      IntStream.range(0, dice.below(3))
          .forEach(_ -> failures.addCases(aCase(CaseState.CASE_STATE_FAILED)));
      if (dice.may(FUZZ, 2)) {
        whole.setFailures(fuzz(SavedFailures.newBuilder(), 0));
      }
    }
    data = wrapped ? whole.build().toByteString() : byReference ? object.toByteString() : data;
    mix.note(
        () -> "p" + at + " saves " + name + " byReference=" + byReference + " wrapped=" + wrapped);
    Save.Builder head = mix.shard(at).save(held.lease(), sequence, data);
    head.setSize(data.size() | (byReference ? 1 << 31 : 0) | (wrapped ? 1 << 30 : 0));
    mix.shard(at).apply(Commands.newBuilder().addSaves(head).addSavers(held.secret()), data);
  }

  private long nextSequence(Held held) {
    long least = held.lease().getCheckpoint().getSequence() + 1;
    return sequences.merge(held.lease().getJobId(), least, (a, b) -> Math.max(a + 1, b));
  }

  private Verdict.Builder withSave(Held held, Verdict.Builder verdict) {
    if (dice.may(SAVES, 2) && verdict.getExitCode() != 0) {
      verdict
          .getWithheldSaveBuilder()
          .setSequence(nextSequence(held))
          .setData(ByteString.copyFromUtf8("held"));
    }
    return verdict;
  }

  private Verdict.Builder result(Held held, int exitCode) {
    Verdict.Builder verdict = Verdict.newBuilder().setExitCode(exitCode);
    verdict.setOutcome(exitCode == 0 ? Outcome.OUTCOME_SUCCEEDED : Outcome.OUTCOME_FAILED);
    if (exitCode == 1 && dice.oneIn(4)) {
      verdict.setOutcome(
          dice.of(
              Outcome.OUTCOME_TIMEOUT,
              Outcome.OUTCOME_OUT_OF_MEMORY,
              Outcome.OUTCOME_LAUNCH_FAILED,
              Outcome.OUTCOME_CHECKPOINT_TOO_LARGE,
              Outcome.OUTCOME_KILLS_MACHINES));
    }
    if (exitCode == 1 && dice.may(WILD, 4)) {
      verdict.setOutcome(dice.of(Outcome.OUTCOME_ABORTED, Outcome.OUTCOME_INTERRUPTED));
    }
    verdict
        .setOutput(ByteString.copyFromUtf8(dice.of("", "out")))
        .setRanMs(number())
        .setCpuMs(number());
    verdict
        .setWithheldMs((int) number())
        .setPeakMemoryMib((int) number())
        .setFinallyFailed(dice.oneIn(20));
    JobSpec spec = held.lease().getSpec();
    if (spec.getOutputsCount() > 0 || dice.may(WILD, 5)) {
      String name =
          new ObjectName.Output(Mix.CLUSTER, mix.id(held), held.lease().getEpoch(), "f").toString();
      if (exitCode != 0 && dice.oneIn(4)) {
        verdict.getStoredBuilder().setLacksFiles(true);
      } else if (!dice.oneIn(5)) {
        verdict
            .getStoredBuilder()
            .getFilesBuilder()
            .setCount(1)
            .setBytes(1)
            .addFiles(
                StoredFile.newBuilder()
                    .setPath("out")
                    .setBytes(1)
                    .setSha256(Mix.SHA)
                    .setObject(name));
      }
    }
    if ((spec.getReportsCount() > 0 || dice.may(WILD, 5)) && !dice.oneIn(6)) {
      CaseReport.Builder report = verdict.getStoredBuilder().getReportBuilder();
      for (int i = dice.below(4); i > 0; i--) {
        Case.Builder one =
            aCase(
                dice.of(
                    CaseState.CASE_STATE_PASSED,
                    CaseState.CASE_STATE_SKIPPED,
                    exitCode == 0 ? CaseState.CASE_STATE_PASSED : CaseState.CASE_STATE_FAILED));
        CaseReports.count(report.getCountsBuilder(), one.build());
        report.addCases(one);
      }
      report
          .setEpoch(dice.oneIn(4) ? 0 : held.lease().getEpoch())
          .setSkippedAfterCrash(dice.oneIn(8))
          .setFullyNamed(dice.oneIn(2));
      if (exitCode != 0 && dice.oneIn(2)) {
        report.getFailedCasesBuilder().addNames("a").addKeys(5).setRan(2).setWhole(dice.oneIn(2));
      }
      if (dice.may(FUZZ, 2)) {
        CaseReport.Builder odd = fuzz(CaseReport.newBuilder(), 0).clearList().clearCounts();
        for (Case.Builder one : odd.getCasesBuilderList()) {
          CaseReports.count(
              odd.getCountsBuilder(),
              one.setName(one.getName() + "n").setStateValue(1 + dice.below(3)).build());
        }
        verdict.getStoredBuilder().setReport(odd);
      }
    }
    return verdict;
  }

  private Case.Builder aCase(CaseState state) {
    return Case.newBuilder().setName(dice.of("a", "b", "c")).setState(state);
  }

  /** What a worker sends for a lease that only records a verdict. */
  private Verdict.Builder recorded(Held held) {
    CompleteRequest kept = held.lease().getProvisional();
    Verdict.Builder verdict =
        Verdict.newBuilder().setExitCode(kept.getExitCode()).setOutcome(kept.getOutcome());
    if (kept.getOutcomeValue() <= Outcome.OUTCOME_SUCCEEDED_VALUE) {
      verdict.setOutcome(
          kept.getExitCode() == 0 ? Outcome.OUTCOME_SUCCEEDED : Outcome.OUTCOME_FAILED);
    }
    return kept.hasStored() ? verdict.setStored(kept.getStored()) : verdict;
  }

  private Verdict.Builder handBack(Outcome outcome) {
    Verdict.Builder report = Verdict.newBuilder().setOutcome(outcome).setRanMs(number());
    report
        .setSpentMs(dice.oneIn(3) ? 1_000 : 0)
        .setUnstarted(dice.oneIn(6))
        .setNeverRun(dice.oneIn(12))
        .setCpuMs(number());
    if (dice.may(FUZZ, 3) && outcome != Outcome.OUTCOME_SETUP_FAILED) {
      report.setCauseValue(dice.of(0, 1, 2, 3, 6, 7, 99));
      report
          .getStoredBuilder()
          .getReportBuilder()
          .setFailedCases(fuzz(FailedCases.newBuilder(), 0));
    }
    return report;
  }

  private long number() {
    return dice.may(ODD_NUMBERS, 3)
        ? dice.of(-1L, Long.MAX_VALUE, Long.MIN_VALUE, 1L << 31, (1L << 31) - 1, 1L << 34, 1L << 44)
        : dice.of(0L, 0L, 1L, 500L, 5_000L, 100_000L);
  }

  /** Fills some fields of a message that servers pass on unchecked. */
  private <B extends Message.Builder> B fuzz(B message, int depth) {
    for (var field : message.getDescriptorForType().getFields()) {
      for (int left = dice.oneIn(3) ? (field.isRepeated() ? 1 + dice.below(3) : 1) : 0;
          left > 0;
          left--) {
        Object value =
            switch (field.getJavaType()) {
              case INT -> dice.of(0, 1, 2, 3, -1, Integer.MAX_VALUE);
              case LONG -> dice.of(0L, 1L, 2L, 3L, -1L, Long.MIN_VALUE, 1L << 32);
              case BOOLEAN -> true;
              case STRING ->
                  dice.of(
                      "",
                      "a",
                      "b",
                      "(report",
                      "(report a)",
                      "(",
                      "a::b",
                      "a.b (c)",
                      "{",
                      "}{",
                      " ",
                      "%s",
                      "w0",
                      "$1");
              case BYTE_STRING -> ByteString.copyFromUtf8(dice.of("", "x", "0123456789"));
              case ENUM ->
                  field.getEnumType().findValueByNumberCreatingIfUnknown(dice.of(0, 1, 2, 3, 99));
              case MESSAGE ->
                  depth > 3 ? null : fuzz(message.newBuilderForField(field), depth + 1).build();
              default -> null;
            };
        if (value != null && field.isRepeated()) {
          message.addRepeatedField(field, value);
        } else if (value != null) {
          message.setField(field, value);
        }
      }
    }
    return message;
  }
}
