package squall.server.jobs.submit;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.stream.Collectors.joining;
import static squall.server.call.Refusal.Kind.INVALID;

import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.roaringbitmap.RoaringBitmap;
import squall.api.Columns;
import squall.api.Files;
import squall.api.Job;
import squall.api.JobChanges;
import squall.api.JobSpec;
import squall.api.Placeholders;
import squall.api.RerunRequest;
import squall.api.RowSetting;
import squall.api.SubmitSweepReply;
import squall.api.Token;
import squall.api.scripts.InlineCode;
import squall.api.scripts.JobScripts;
import squall.core.filter.Scopes;
import squall.core.model.BatchIds;
import squall.core.model.Changes;
import squall.core.model.Codecs;
import squall.core.model.JobRanges;
import squall.core.proto.BatchHeader;
import squall.core.proto.NewBatch;
import squall.core.proto.Order;
import squall.core.proto.Query;
import squall.core.proto.ScanQuery;
import squall.core.proto.Scope;
import squall.core.proto.Submit;
import squall.core.proto.SweepDefinition;
import squall.server.jobs.act.Previews;
import squall.server.jobs.find.Finder;
import squall.server.jobs.find.Indexes;
import squall.server.jobs.find.Target;
import squall.server.jobs.input.Checks;
import squall.server.jobs.input.Digest;
import squall.server.jobs.input.FileSettings;
import squall.server.jobs.input.IdempotencyKeys;
import squall.server.jobs.input.Rights;
import squall.server.jobs.input.Rights.Deed;
import squall.server.jobs.input.Specs;
import squall.server.jobs.input.SubmittedFiles;
import squall.server.jobs.read.Privacy;

/**
 * Makes a new sweep of some of a sweep's jobs. It has the same home and layout as the original, so
 * that each job finds its row where it already is.
 */
record Reruns(Finder finder, Intake intake) {
  /** For the old values of a column that is set. */
  private static final int ROWS_EXAMINED = 200;

  /** Checks the request, on any thread, and returns what the loop is to do. */
  Supplier<CompletableFuture<SubmitSweepReply>> rerun(RerunRequest request, Token token) {
    Target named = Target.of(request.getSelector(), finder.partitionCount());
    if (!named.isSweep()) {
      throw INVALID.because("A rerun needs a sweep's ID. For one of its jobs, add `indexes`.");
    }
    Target target = named.states().isEmpty() ? named.inStates("failed", Scopes.IN_DOUBT) : named;
    request.getSetMap().values().forEach(value -> Checks.noNul("a value of `set`", value));
    if ((request.hasSetupScript() || request.hasFiles()) && request.getSetCount() == 0) {
      throw INVALID.because(
          "A pass with another setup script or other files must not clear a failure of the"
              + " original. Give a column a new value too (--set), or submit a new sweep.");
    }
    SubmittedFiles files = SubmittedFiles.of(request.getFiles());
    // The digest is of the request, not the selection: more jobs may have failed by a repeat.
    Order order =
        Order.newBuilder()
            .setKey(IdempotencyKeys.hash("rerun " + target.id(), request.getKey(), token))
            .setCall(IdempotencyKeys.call(request.getCallId()))
            .setDigest(
                new Digest()
                    .add(FileSettings.asRepeated(request))
                    .addModes(request.getInputsList())
                    .finish())
            .setBy(token.getName())
            .build();
    return () ->
        intake.saveSweep(
            BatchIds.home(target.batch()),
            order,
            () ->
                finder
                    .header(target)
                    .thenCompose(original -> make(original, request, files, target, token)));
  }

  private CompletableFuture<Submit> make(
      BatchHeader original,
      RerunRequest request,
      SubmittedFiles files,
      Target target,
      Token token) {
    BatchHeader rerun = derive(original, request, files, target, token);
    return checkInputs(rerun, request, token)
        .thenCompose(_ -> select(target, request))
        .thenCompose(
            indexes ->
                checkKept(rerun, original, request, target, indexes)
                    .thenCompose(
                        _ ->
                            new Dependencies(finder)
                                .forRerun(original.getSpec(), rerun.getSpec(), indexes))
                    .thenCompose(
                        spec ->
                            Cycles.check(finder, target.batch(), spec, indexes)
                                .thenApply(_ -> spec))
                    .thenApply(spec -> rerun.toBuilder().setSpec(spec).build())
                    .thenCompose(
                        header ->
                            new KeptSources(finder, header, indexes, request.getReuse()).check())
                    .thenApply(header -> submit(header, files, target, indexes)));
  }

  private CompletableFuture<RoaringBitmap> select(Target target, RerunRequest request) {
    CompletableFuture<RoaringBitmap> selected = Indexes.select(finder, target);
    return request.getPreview().isEmpty()
        ? selected
        : selected.thenApply(
            jobs -> JobRanges.among(Previews.parse(request.getPreview()), target.batch(), jobs));
  }

  /**
   * A token may repeat a job that was given another team's outputs. With a new value or input it
   * could take other files of those, or print them.
   */
  private CompletableFuture<?> checkInputs(BatchHeader rerun, RerunRequest request, Token token) {
    boolean repeats = request.getSetCount() + request.getInputsCount() == 0;
    return new Privacy(finder)
        .checkInputs(token, repeats ? List.of() : rerun.getSpec().getInputsList());
  }

  /** Only with a new value may it have another setup script, or other files. */
  private CompletableFuture<?> checkKept(
      BatchHeader rerun,
      BatchHeader original,
      RerunRequest request,
      Target target,
      RoaringBitmap indexes) {
    if (request.getSetCount() == 0 || indexes.isEmpty()) {
      return completedFuture(true);
    }
    return filesOf(target)
        .thenAcceptBoth(
            request.getReuse() ? completedFuture(List.of()) : someRows(target, indexes),
            (Files old, List<Map<String, String>> rows) -> {
              Files files = request.hasFiles() ? request.getFiles() : old;
              if (!request.getReuse()) {
                new KeptInputs(original, old, rerun.getSpec(), files, rows)
                    .check(byExactName(request.getSetMap(), rerun.getSweep()));
              }
              if (request.hasSetupScript() || request.hasFiles()) {
                checkScripts(rerun, request.getFiles());
              }
            });
  }

  private CompletableFuture<Files> filesOf(Target target) {
    Query query = Query.newBuilder().setFiles(target.batch()).build();
    return finder
        .ask(target, BatchIds.home(target.batch()), query)
        .thenApply(reply -> Codecs.parse(Files.parser(), reply.getFiles()));
  }

  /** The parameters of some of the selected jobs, from the first to the last. */
  private CompletableFuture<List<Map<String, String>>> someRows(
      Target target, RoaringBitmap indexes) {
    long jobs = indexes.getLongCardinality();
    String some =
        IntStream.range(0, ROWS_EXAMINED)
            .map(i -> indexes.select((int) (i * jobs / ROWS_EXAMINED)))
            .distinct()
            .mapToObj(Integer::toString)
            .collect(joining(","));
    Scope.Builder scope = Scope.newBuilder().setBatch(target.batch());
    scope.getFilterBuilder().setIndexes(some);
    Query query = Query.newBuilder().setList(ScanQuery.newBuilder().setScope(scope)).build();
    return finder
        .askAll(target, query)
        .thenApply(
            replies ->
                replies.stream()
                    .flatMap(reply -> reply.getJobsList().stream())
                    .map(Job::getParamsMap)
                    .toList());
  }

  private static void checkScripts(BatchHeader rerun, Files files) {
    JobSpec spec = rerun.getSpec();
    Checks.noNul("the setup script", spec.getSetupScript());
    Specs.checkCommand(spec);
    Checks.passes(() -> Placeholders.check(spec, rerun.getSweep().getColumnsList()));
    Checks.passes(() -> new JobScripts(files, rerun.getSweep().getIndexes()).check(spec));
  }

  private static BatchHeader derive(
      BatchHeader original,
      RerunRequest request,
      SubmittedFiles files,
      Target target,
      Token token) {
    JobSpec.Builder spec = original.getSpec().toBuilder();
    SweepDefinition.Builder sweep =
        original.getSweep().toBuilder().setRerunOf(target.batch()).clearSharesTestsWith();
    replaceSettings(request, spec, sweep);
    if (request.hasSetupScript()) {
      spec.setSetupScript(request.getSetupScript());
    }
    if (request.hasFiles()) {
      spec.setFilesDigest(files.digest());
    }
    FileSettings.replaceInputs(spec, request.getInputsList());
    Rights.check(token, Deed.rerun(spec.getPriority()), spec.getQueue(), original.getSubmittedBy());
    Map<String, String> changes = byExactName(request.getSetMap(), original.getSweep());
    var _ =
        Checks.parsed(() -> Table.checkTimeout(changes.getOrDefault(spec.getTimeoutColumn(), "")));
    InlineCode code = new InlineCode(spec.getCommandList(), sweep.getColumnsList());
    Checks.passes(() -> changes.forEach(code::checkValue));
    checkRowSettings(changes, sweep);
    SweepHeaders.checkRowPriorities(sweep, spec.getQueue(), token);
    BatchHeader.Builder header =
        BatchHeader.newBuilder().setSpec(spec).setSweep(sweep.putAllOverrides(changes));
    long added = changes.values().stream().mapToLong(SweepHeaders::bytesInRow).sum();
    return SweepHeaders.withLargestRow(header, original.getLargestRowBytes() + added).build();
  }

  /** A setting that the request gives no longer comes from a column. */
  private static void replaceSettings(
      RerunRequest request, JobSpec.Builder spec, SweepDefinition.Builder sweep) {
    if (request.hasPriority()) {
      spec.setPriority(request.getPriority());
      sweep.clearHighestRowPriority().getOptionsBuilder().clearPriorityColumn();
    }
    JobChanges changes = changes(request);
    Specs.checkChanges(changes, spec.build());
    Checks.passes(
        () ->
            changes
                .getRequireMap()
                .values()
                .forEach(
                    it -> Placeholders.refuse("a required label", it, sweep.getColumnsList())));
    Changes.apply(changes, spec);
    Changes.apply(changes, sweep);
    sweep.setRerunChanges(changes.toBuilder().clearDeadlineMs());
    for (String glob : request.getMaySkipList()) {
      if (!spec.getMaySkipList().contains(glob)) {
        FileSettings.checkMaySkip(spec.addMaySkip(glob));
      }
    }
  }

  private static JobChanges changes(RerunRequest request) {
    JobChanges.Builder changes = JobChanges.newBuilder().putAllRequire(request.getRequireMap());
    if (request.hasTimeoutMs()) {
      changes.setTimeoutMs(request.getTimeoutMs());
    }
    if (request.hasMemoryMib()) {
      changes.setMemoryMib(request.getMemoryMib());
    }
    if (request.hasSlots()) {
      changes.setSlots(request.getSlots());
    }
    if (request.hasRetries()) {
      changes.setRetries(request.getRetries());
    }
    if (request.hasDeadlineMs()) {
      changes.setDeadlineMs(request.getDeadlineMs());
    }
    return changes.build();
  }

  /** A new value of a column that holds a setting changes that setting. */
  private static void checkRowSettings(Map<String, String> changes, SweepDefinition.Builder sweep) {
    for (RowSetting setting : RowSetting.ALL) {
      String cell = Columns.lookUp(changes, setting.column(sweep.getOptions()));
      String standard = cell == null ? "" : Checks.parsed(() -> setting.standard(cell));
      if (cell != null && setting == RowSetting.PRIORITY) {
        sweep.clearHighestRowPriority();
        if (!standard.isEmpty()) {
          sweep.setHighestRowPriority(setting.parse(standard));
        }
      }
    }
  }

  private static Map<String, String> byExactName(Map<String, String> set, SweepDefinition sweep) {
    List<String> columns = sweep.getColumnsList();
    Map<String, String> changes = new TreeMap<>();
    set.forEach(
        (name, value) -> {
          Checks.passes(() -> Placeholders.refuse("a value of `set`", value, columns));
          String column =
              columns.stream()
                  .filter(name::equalsIgnoreCase)
                  .findFirst()
                  .orElseThrow(() -> SweepHeaders.noSuchColumn("set", name, columns));
          if (changes.put(column, value) != null) {
            throw INVALID.because("`set` names " + Checks.quote(column) + " twice.");
          }
        });
    return changes;
  }

  private static Submit submit(
      BatchHeader header, SubmittedFiles files, Target target, RoaringBitmap indexes) {
    if (indexes.isEmpty()) {
      throw INVALID.because(
          "There is nothing to rerun: no selected job of %s is %s. Name other states to rerun those."
              .formatted(
                  target.id(),
                  String.join(" or ", target.states()).replace(Scopes.IN_DOUBT, "in doubt")));
    }
    SweepDefinition.Builder sweep =
        header.getSweep().toBuilder()
            .clearIndexes()
            .setIndexBitmap(Codecs.encode(indexes))
            .setTotal(indexes.getCardinality())
            .setRowLanes(Math.min(indexes.getCardinality(), header.getSweep().getRowLanes()));
    return Submit.newBuilder()
        .addBatches(NewBatch.newBuilder().setHeader(header.toBuilder().setSweep(sweep)))
        .setFiles(files.bytes())
        .build();
  }
}
