package squall.server.jobs.submit;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.protobuf.ByteString;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import squall.api.RerunRequest;
import squall.api.StageRowsReply;
import squall.api.StageRowsRequest;
import squall.api.SubmitReply;
import squall.api.SubmitRequest;
import squall.api.SubmitSweepReply;
import squall.api.SubmitSweepRequest;
import squall.api.Token;
import squall.core.proto.BatchHeader;
import squall.core.proto.NewBatch;
import squall.core.proto.Order;
import squall.core.proto.Submit;
import squall.platform.Loop;
import squall.server.FrontParts;
import squall.server.chores.OutboxRelay;
import squall.server.jobs.find.Finder;
import squall.server.jobs.input.Digest;
import squall.server.jobs.input.FileSettings;
import squall.server.jobs.input.IdempotencyKeys;
import squall.server.jobs.input.SubmittedFiles;
import squall.server.jobs.read.Privacy;
import squall.server.route.Partitions;

/**
 * The calls that make jobs. Each checks and encodes its request on the caller's thread, and returns
 * the little that is left for the front's loop.
 */
public final class SubmitCalls {
  private final Finder finder;
  private final Loop front;
  private final Admission admission;
  private final Intake intake;
  private final Staging staging;
  private final Reruns reruns;
  private final Privacy privacy;
  private final SharedSettings shared = new SharedSettings();

  public SubmitCalls(FrontParts parts, Finder finder, OutboxRelay relay) {
    this.finder = finder;
    front = parts.loop();
    admission = new Admission(parts);
    intake = new Intake(parts, finder, relay, admission);
    staging = new Staging(finder, relay, admission);
    reruns = new Reruns(finder, intake);
    privacy = new Privacy(finder);
  }

  public CheckedJobs check(SubmitRequest request, Token token) {
    LateRefusal late = new LateRefusal();
    Order order =
        PlainJobs.order(request, token, shared, late)
            .setKey(hashKey(request.getKey(), token))
            .setCall(IdempotencyKeys.call(request.getCallId()))
            .setBy(token.getName())
            .build();
    return new CheckedJobs(order, token, late);
  }

  /** Call it on the front's loop. */
  public CompletableFuture<SubmitReply> save(CheckedJobs jobs) {
    Order order = jobs.order();
    return intake
        .save(
            intake.home(order.getKey()),
            order,
            jobs.late.or(() -> privacy.checkInputs(jobs.token, order.getSubmit())))
        .thenApply(jobs::ids);
  }

  /** For a callers' loop, with its own way to the partitions. */
  public DirectSubmissions directFrom(Loop loop, Partitions partitions) {
    return new DirectSubmissions(loop, partitions, admission, intake, front);
  }

  public Supplier<CompletableFuture<StageRowsReply>> stageRows(
      StageRowsRequest request, Token token) {
    return staging.stage(request, token);
  }

  public Supplier<CompletableFuture<SubmitSweepReply>> submitSweep(
      SubmitSweepRequest request, Token token) {
    SubmittedFiles files = SubmittedFiles.of(request.getFiles());
    LateRefusal late = new LateRefusal();
    BatchHeader.Builder header = SweepHeaders.of(request, files.digest(), token, late);
    Order order =
        Order.newBuilder()
            .setKey(hashKey(request.getKey(), token))
            .setCall(IdempotencyKeys.call(request.getCallId()))
            .setDigest(
                new Digest()
                    .add(asRepeated(header))
                    .add(request.getRows())
                    .addModes(header.getSpec().getInputsList())
                    .finish())
            .setBy(token.getName())
            .build();
    Supplier<CompletableFuture<Submit>> contents =
        request.hasRows()
            ? withRows(request, header, files, token)
            : () -> completedFuture(sweep(header, files).build());
    return () ->
        intake.saveSweep(
            intake.home(order.getKey()),
            order,
            late.or(
                () -> contents.get().thenCompose(submit -> privacy.checkInputs(token, submit))));
  }

  public Supplier<CompletableFuture<SubmitSweepReply>> rerun(RerunRequest request, Token token) {
    return reruns.rerun(request, token);
  }

  /** Jobs and sweeps share their keys, so that one key never stands for both. */
  static ByteString hashKey(String key, Token token) {
    return IdempotencyKeys.hash("submit", key, token);
  }

  private Supplier<CompletableFuture<Submit>> withRows(
      SubmitSweepRequest request, BatchHeader.Builder header, SubmittedFiles files, Token token) {
    Table table =
        Table.of(
            request.getKey(),
            token,
            request.getRows(),
            request.getOptions(),
            finder.partitionCount());
    header.getSweepBuilder().setRowsId(table.id());
    return () ->
        staging
            .checkStaged(table, request.getJob())
            .thenApply(
                rows -> {
                  rows.describeSettings(header.getSweepBuilder());
                  SweepHeaders.checkRowPriorities(
                      header.getSweep(), header.getSpec().getQueue(), token);
                  return sweep(SweepHeaders.withLargestRow(header, rows.largestRowBytes()), files)
                      .setRowsVersion(rows.version())
                      .build();
                });
  }

  /**
   * A deadline is often given as "in 8 hours", and so differs in a repeat. And the first call may
   * have gone to a release that filled no variables.
   */
  private static BatchHeader asRepeated(BatchHeader.Builder header) {
    BatchHeader.Builder copy = header.build().toBuilder();
    copy.setSpec(FileSettings.asRepeated(header.getSpec())).getSpecBuilder().clearPerJobEnv();
    copy.getSweepBuilder().getOptionsBuilder().clearDeadlineMs();
    return copy.build();
  }

  private static Submit.Builder sweep(BatchHeader.Builder header, SubmittedFiles files) {
    return Submit.newBuilder()
        .addBatches(NewBatch.newBuilder().setHeader(header))
        .setFiles(files.bytes());
  }
}
