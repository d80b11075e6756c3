package squall.server.lease;

import static squall.server.call.Refusal.Kind.CONFLICT;
import static squall.server.call.Refusal.Kind.INVALID;
import static squall.server.call.Refusal.Kind.TOO_LARGE;

import com.google.protobuf.ByteString;
import com.google.protobuf.Message;
import java.util.concurrent.CompletableFuture;
import squall.api.Cause;
import squall.api.Checkpoint;
import squall.api.CheckpointRequest;
import squall.api.CompleteRequest;
import squall.api.Durations;
import squall.api.FailedCases;
import squall.api.Lease;
import squall.api.Limits;
import squall.api.Outcome;
import squall.api.Outputs;
import squall.api.OweRequest;
import squall.api.ReleaseRequest;
import squall.api.ResultData;
import squall.api.Stored;
import squall.core.command.Finishes;
import squall.core.model.EntryLayout;
import squall.core.model.JobId;
import squall.core.proto.Commands;
import squall.core.proto.Finish;
import squall.core.proto.ForReview;
import squall.core.proto.Ruling;
import squall.core.proto.Troubled;
import squall.core.proto.Verdict;
import squall.platform.Loop;
import squall.server.call.Calls;
import squall.server.call.Refusal;
import squall.server.jobs.input.References;
import squall.server.route.CheckedReport;
import squall.server.route.Partitions;
import squall.server.route.Reply;
import squall.server.route.ReportListener;
import squall.server.store.ObjectStore;
import squall.server.store.PartitionRecords;

/**
 * Checks what workers report and turns it into commands, for single calls and streams alike. The
 * checks may run on any thread, and throw a {@link Refusal}.
 */
final class Reports {
  /** For how long a failure may wait for the store before its partition hears of it. */
  private static final int STORE_PATIENCE_MS = 500;

  private final Loop loop;
  private final Partitions partitions;
  private final ObjectStore store;

  Reports(Loop loop, Partitions partitions, ObjectStore store) {
    this.loop = loop;
    this.store = store;
    this.partitions = partitions;
  }

  /** On the front's loop. */
  void send(CheckedReport report, Reply<Ruling> reply) {
    send(report, ReportListener.of(reply), 0);
  }

  void send(CheckedReport report, ReportListener listener, long reportId) {
    if (!report.byReference()) {
      partitions.report(report, listener, reportId);
      return;
    }
    Loop.Timer withoutStore = loop.schedule(STORE_PATIENCE_MS, () -> keepFailure(report));
    Calls.whenDone(
        store
            .claims()
            .around(
                References.namedBy(report),
                new PartitionRecords(partitions),
                () -> {
                  withoutStore.cancel();
                  CompletableFuture<Ruling> ruled = new CompletableFuture<>();
                  partitions.report(
                      LateReports.withoutLostObjects(report, store.setting()),
                      ReportListener.of(Reply.completing(ruled)),
                      reportId);
                  return ruled;
                },
                ruling -> ruling == Ruling.RULING_ACCEPTED),
        ruling -> listener.ruled(reportId, ruling),
        failure -> listener.failed(reportId, (Refusal) failure));
  }

  /** It must outlast its machine, or a cancel. A repeat of the report tries this again. */
  private void keepFailure(CheckedReport report) {
    if (report instanceof CheckedReport.Finish end) {
      LateReports.bareFailure(end).ifPresent(failure -> send(failure, Reply.ignored()));
    }
  }

  CheckedReport.Checkpoint checkpoint(CheckpointRequest request, int secret) {
    JobId job = job(request.getId());
    if (!request.hasObject() && !request.hasFailures()) {
      return checkpoint(job, request.getEpoch(), request.getSequence(), request.getData(), secret);
    }
    requireSize("checkpoint", request.getData().size(), Limits.CHECKPOINT_BYTES);
    Checkpoint.Builder whole = Checkpoint.newBuilder().setData(request.getData());
    if (request.hasObject()) {
      whole.setObject(References.checkpoint(job, request));
    }
    Message sent =
        request.hasFailures()
            ? whole.setFailures(References.checked(request.getFailures())).build()
            : whole.getObject();
    return checkpoint(
        job,
        request.getEpoch(),
        request.getSequence(),
        sent.toByteString(),
        request.hasObject(),
        request.hasFailures(),
        secret);
  }

  static CheckedReport.Checkpoint checkpoint(
      JobId job, int epoch, long sequence, ByteString data, int secret) {
    requireSize("checkpoint", data.size(), Limits.CHECKPOINT_BYTES);
    return checkpoint(job, epoch, sequence, data, false, false, secret);
  }

  private static CheckedReport.Checkpoint checkpoint(
      JobId job,
      int epoch,
      long sequence,
      ByteString data,
      boolean byReference,
      boolean wrapped,
      int secret) {
    if (sequence <= 0) {
      throw INVALID.because("A checkpoint's sequence starts at 1, and stays below 2^63.");
    }
    return new CheckedReport.Checkpoint(
        job, epoch, sequence, data, EntryLayout.checksum(data), byReference, wrapped, secret);
  }

  CheckedReport complete(CompleteRequest request, int secret) {
    Finish.Builder finish = Finish.newBuilder().setCompleted(verdict(request));
    return finish(request.getId(), request.getEpoch(), finish.setHolder(secret));
  }

  CheckedReport provisional(CompleteRequest request, int secret) {
    Verdict.Builder verdict = provisionalVerdict(request.getId(), request.getEpoch(), request);
    verdict.setStillRuns(request.getStillRuns());
    Finish.Builder finish = Finish.newBuilder().setProvisional(verdict);
    return finish(request.getId(), request.getEpoch(), finish.setHolder(secret));
  }

  CheckedReport owe(OweRequest request, int secret) {
    requireSize(
        "list of owed cases", request.getOwed().getSerializedSize(), Limits.OWED_REPORT_BYTES);
    Finish.Builder finish = Finish.newBuilder().setOwed(References.checked(request.getOwed()));
    return finish(request.getId(), request.getEpoch(), finish.setHolder(secret));
  }

  private Verdict.Builder provisionalVerdict(String id, int epoch, CompleteRequest request) {
    Verdict.Builder verdict = verdict(request);
    if (request.hasWithheldSave()) {
      CheckedReport.Checkpoint save =
          checkpoint(request.getWithheldSave().toBuilder().setId(id).setEpoch(epoch).build(), 0);
      verdict
          .getWithheldSaveBuilder()
          .setSequence(save.sequence())
          .setData(save.data())
          .setByReference(save.byReference())
          .setWrapped(save.wrapped());
    }
    return verdict;
  }

  private static Verdict.Builder verdict(CompleteRequest request) {
    boolean deflated = !request.getDeflatedOutput().isEmpty();
    ByteString output = deflated ? request.getDeflatedOutput() : request.getOutputBytes();
    requireSize("output", output.size(), Limits.OUTPUT_BYTES);
    if (deflated && (!request.getOutput().isEmpty() || !Outputs.canInflate(output))) {
      throw INVALID.because(
          "`deflatedOutput` must be raw DEFLATE of at most %d bytes of UTF-8, with no `output`."
              .formatted(Limits.OUTPUT_BYTES));
    }
    Verdict.Builder verdict =
        Verdict.newBuilder()
            .setExitCode(request.getExitCode())
            .setOutput(output)
            .setDeflated(deflated)
            .setOutputOffset(request.getOutputOffset())
            .setFinallyFailed(request.getFinallyFailed())
            .addAllKilledProcesses(killedProcesses(request))
            .setOutcome(outcomeOf(request))
            .setWithheldMs(request.getWithheldMs())
            .setRanMs(request.getRanMs())
            .setCpuMs(request.getCpuMs())
            .setPeakMemoryMib(request.getPeakMemoryMib());
    if (request.hasStored()) {
      verdict.setStored(request.getStored());
    }
    if (request.hasData()) {
      requireSize("result data", ResultData.size(request.getData()), Limits.RESULT_DATA_BYTES);
      requireSize(
          "encoded result data", request.getData().getSerializedSize(), ResultData.STORED_BYTES);
      if (!ResultData.isReadable(request.getData())) {
        throw INVALID.because(
            ("The result's `data` may be nested at most %d deep, and its numbers must be finite."
                    + " Send such a part as text.")
                .formatted(Limits.RESULT_DATA_DEPTH));
      }
      verdict.setData(request.getData().toByteString());
    }
    return verdict;
  }

  private static Iterable<String> killedProcesses(CompleteRequest request) {
    var names = request.getKilledProcessesList();
    if (names.size() > Limits.KILLED_PROCESSES) {
      throw INVALID.because(
          "`killedProcesses` may have at most %d names.".formatted(Limits.KILLED_PROCESSES));
    }
    for (int i = 0; i < names.size(); i++) {
      int bytes = request.getKilledProcessesBytes(i).size();
      requireSize("name of a killed process", bytes, Limits.PROCESS_NAME_BYTES);
    }
    return names;
  }

  /** {@code instance} and {@code secret} are those of a stream, and otherwise 0. */
  CheckedReport release(ReleaseRequest request, long instance, int secret) {
    return finish(
        request.getId(),
        request.getEpoch(),
        asFinish(request).setInstance(instance).setHolder(secret));
  }

  /** Turns a release, whose fields a worker may mix in any way, into one case. */
  private Finish.Builder asFinish(ReleaseRequest request) {
    Verdict.Builder report = report(request);
    Finish.Builder finish = Finish.newBuilder();
    boolean inDoubt = report.getOutcome() == Outcome.OUTCOME_MACHINE_IN_DOUBT;
    if (request.getCancelled()) {
      Stored.Builder left = request.getStored().toBuilder().clearReport().clearInputDigests();
      return finish.setLastWords(request.hasStored() ? report.setStored(left) : report);
    } else if (request.getFailedUnheard()) {
      return finish.setFailedUnheard(report);
    } else if (request.getOutlived()) {
      return finish.setOutlived(true);
    } else if (inDoubt && request.getErased()) {
      return finish.setErased(report);
    } else if (request.hasProvisional()) {
      ForReview.Builder both =
          ForReview.newBuilder()
              .setReport(report)
              .setResult(
                  provisionalVerdict(
                      request.getId(), request.getEpoch(), request.getProvisional()));
      return inDoubt ? finish.setReferred(both) : finish.setPassedAgain(both);
    } else if (inDoubt) {
      return finish.setTroubled(
          Troubled.newBuilder().setReport(report).setExited(request.hasExitCode()));
    } else if (report.getOutcome() == Outcome.OUTCOME_SETUP_FAILED) {
      return finish.setSetupFailed(report);
    } else if (request.getCause() == Cause.CAUSE_NO_ROOM) {
      return finish.setNoRoom(report);
    } else if (request.getCause() == Cause.CAUSE_OUTGREW_MEMORY) {
      return finish.setOutgrew(report);
    } else if (request.getCause() == Cause.CAUSE_STOPPED_WORKER) {
      return finish.setStoppedWorker(report);
    } else if (request.getSliced()) {
      return finish.setSliced(report);
    } else if (request.getShutDown()) {
      return finish.setShutDown(report);
    } else if (request.getCause() == Cause.CAUSE_TERM_TO_ALL) {
      return finish.setTermToAll(report);
    }
    return request.getMoved() ? finish.setMoved(report) : finish.setReleased(report);
  }

  /** What the job's history is to show of a release. */
  private static Verdict.Builder report(ReleaseRequest request) {
    requireSize("detail", request.getDetailBytes().size(), Limits.OUTPUT_BYTES);
    Outcome outcome =
        switch (request.getOutcome()) {
          case OUTCOME_UNSPECIFIED -> Outcome.OUTCOME_RELEASED;
          case OUTCOME_RELEASED, OUTCOME_SETUP_FAILED, OUTCOME_MACHINE_IN_DOUBT ->
              request.getOutcome();
          default -> throw INVALID.because("A release cannot have " + request.getOutcome() + ".");
        };
    Verdict.Builder verdict =
        Verdict.newBuilder()
            .setOutcome(outcome)
            .setOutput(request.getDetailBytes())
            .setExitCode(request.getExitCode())
            .setUnstarted(request.getUnstarted())
            .setNeverRun(request.getNeverRun())
            .setCauseValue(request.getCauseValue())
            .setRanMs(request.getRanMs())
            .setSpentMs(Math.clamp(request.getSpentMs(), 0, Durations.LONGEST.toMillis()))
            .setCpuMs(request.getCpuMs())
            .setPeakMemoryMib(request.getPeakMemoryMib());
    if (request.hasFailedCases() && outcome != Outcome.OUTCOME_SETUP_FAILED) {
      FailedCases cases = request.getFailedCases();
      requireSize("failed_cases", cases.getSerializedSize(), Limits.FAILED_CASES_BYTES);
      verdict.getStoredBuilder().getReportBuilder().setFailedCases(cases);
    }
    return verdict;
  }

  /**
   * Hands back a lease whose worker went away while it was being granted. If that fails, it lapses.
   */
  void handBack(Lease lease) {
    ReleaseRequest request =
        ReleaseRequest.newBuilder()
            .setId(lease.getJobId())
            .setEpoch(lease.getEpoch())
            .setDetail("The worker left before the lease reached it.")
            .setUnstarted(lease.getSpec().getAtMostOnce())
            .setNeverRun(lease.getSpec().getAtMostOnce())
            .build();
    send(
        finish(
            lease.getJobId(),
            lease.getEpoch(),
            Finish.newBuilder().setUndelivered(report(request))),
        Reply.ignored());
  }

  /** The error for a ruling that is not an acceptance. */
  static Refusal refusal(Ruling ruling, String id, int epoch) {
    return switch (ruling) {
      case RULING_NO_SUCH_JOB -> Refusal.noSuchJob(id);
      case RULING_CANCELLED -> CONFLICT.because("Job " + id + " was cancelled. Stop running it.");
      case RULING_NOT_HOLDER ->
          Refusal.Kind.FORBIDDEN.because(
              "Another worker holds job " + id + ", and only it can report on it.");
      case RULING_OLD_SEQUENCE ->
          CONFLICT.because(
              "Job "
                  + id
                  + " already has another checkpoint with this sequence or a higher one, so this"
                  + " one was not saved. Count on from the sequence in the lease.");
      default ->
          CONFLICT.because(
              "Epoch %s of job %s is stale: that lease has ended. Stop running it."
                  .formatted(Integer.toUnsignedString(epoch), id));
    };
  }

  private static Outcome outcomeOf(CompleteRequest request) {
    return switch (request.getOutcome()) {
      case OUTCOME_UNSPECIFIED, OUTCOME_SUCCEEDED ->
          request.getExitCode() == 0 ? Outcome.OUTCOME_SUCCEEDED : Outcome.OUTCOME_FAILED;
      case OUTCOME_FAILED,
          OUTCOME_TIMEOUT,
          OUTCOME_OUT_OF_MEMORY,
          OUTCOME_CHECKPOINT_TOO_LARGE,
          OUTCOME_LAUNCH_FAILED,
          OUTCOME_KILLS_MACHINES,
          OUTCOME_ABORTED,
          OUTCOME_INTERRUPTED ->
          request.getOutcome();
      default -> throw INVALID.because("A result cannot have " + request.getOutcome() + ".");
    };
  }

  private CheckedReport finish(String id, int epoch, Finish.Builder how) {
    JobId job = job(id);
    Finish finish = how.setBatch(job.batch()).setIndex(job.index()).setEpoch(epoch).build();
    Verdict result = Finishes.result(finish);
    References.check(job, epoch, result);
    return new CheckedReport.Finish(
        job,
        Commands.newBuilder().addFinishes(finish).build().toByteString(),
        References.anyIn(result));
  }

  private JobId job(String id) {
    JobId job = JobId.parse(id, partitions.count());
    if (job == null) {
      throw Refusal.noSuchJob(id);
    }
    return job;
  }

  static void requireSize(String what, int size, int limit) {
    if (size > limit) {
      throw TOO_LARGE.because("The %s has %d bytes; the limit is %d.".formatted(what, size, limit));
    }
  }
}
