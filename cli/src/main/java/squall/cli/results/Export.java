package squall.cli.results;

import com.fasterxml.jackson.core.JsonGenerator;
import com.google.common.collect.AbstractSequentialIterator;
import com.google.common.collect.FluentIterable;
import com.google.protobuf.Message;
import java.io.IOException;
import java.io.OutputStream;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.zip.CRC32C;
import java.util.zip.CheckedOutputStream;
import java.util.zip.Checksum;
import org.jspecify.annotations.Nullable;
import squall.api.Action;
import squall.api.AdminGrpc;
import squall.api.ClusterStatusRequest;
import squall.api.Counts;
import squall.api.File;
import squall.api.GetSweepRequest;
import squall.api.Ids;
import squall.api.JobsGrpc;
import squall.api.ListActionsReply;
import squall.api.ListActionsRequest;
import squall.api.ListSweepsReply;
import squall.api.ListSweepsRequest;
import squall.api.Release;
import squall.api.Selector;
import squall.api.Sweep;
import squall.cli.CliException;
import squall.cli.exports.ExportFile;
import squall.cli.exports.Summary;
import squall.cli.output.ProtoJson;
import squall.cli.select.ListedFiles;
import squall.cli.select.Selectors;
import squall.client.ListedJob;
import squall.client.SquallClient;

/**
 * The auditor's record. Each line is an object with one key that says what it holds: "export"
 * first, then any of "sweep", "files", "job" and "action", and "end" only if nothing is missing.
 */
final class Export {
  /** Past this many, a set of files may be written twice, which costs only space. */
  private static final int DIGESTS_REMEMBERED = 100_000;

  private final SquallClient client;
  private final JobWriter out;
  private final Set<String> digestsWritten = new HashSet<>();

  /** For each sweep that was written: its total, less its jobs that were. */
  private final Map<String, Integer> jobsLacking = new HashMap<>();

  private long jobs;
  private long unfinished;

  /** Those that a filter on state may keep out only because they have not ended yet. */
  private long unfinishedInAnyState;

  private Export(SquallClient client, JobWriter out) {
    this.client = client;
    this.out = out;
  }

  /**
   * The jobs that were written, and those that had not ended, even if their state kept them out.
   */
  record Totals(long jobs, long unfinished, Set<String> sweeps) {}

  /** Tells {@code onGap}, on any thread, of each list of cases or files that the store lacks. */
  static Totals write(
      SquallClient client,
      Consumer<String> onGap,
      Selector selector,
      OutputStream to,
      boolean compressed)
      throws IOException {
    Layout layout = new JsonLayout("{\"job\":", "}");
    Checksum written = new CRC32C();
    try (JobWriter out = new JobWriter(layout, new CheckedOutputStream(to, written), compressed)) {
      out.completeFiles(new ListedFiles(client, onGap)::complete);
      out.complete(new CaseFetches(client::casesAsync, Supplier::get, onGap));
      return new Export(client, out).write(selector, written);
    }
  }

  private Totals write(Selector selector, Checksum written) throws IOException {
    line("export", json -> header(json, selector));
    if (Ids.isSweep(selector.getId())) {
      for (Sweep sweep : family(selector.getId())) {
        writeSweep(sweep);
        writeJobs(selector.toBuilder().setId(sweep.getId()).build());
        writeActions(Selectors.of(sweep.getId()));
      }
    } else {
      if (selector.getId().isEmpty()) {
        writeSweepsAndJobs(selector);
      } else {
        if (client.job(selector.getId()).hasIndex()) {
          writeSweep(sweep(Ids.sweepOf(selector.getId())));
        }
        writeJobs(selector);
      }
      writeActions(selector.toBuilder().clearWhere().clearWhereNot().build());
    }
    out.flush();
    boolean whole = jobsLacking.values().stream().allMatch(lacking -> lacking == 0);
    line("end", json -> Summary.write(json, jobs, unfinished, whole, written.getValue()));
    return new Totals(jobs, Math.max(unfinished, unfinishedInAnyState), jobsLacking.keySet());
  }

  /** A sweep and all that descend from it, each after its parent, and otherwise oldest first. */
  private List<Sweep> family(String id) {
    List<Sweep> ordered = new ArrayList<>();
    List<Sweep> frontier = new ArrayList<>(List.of(sweep(id)));
    while (!frontier.isEmpty()) {
      frontier.sort(Comparator.comparingLong(Sweep::getSubmittedMs));
      Sweep oldest = frontier.removeFirst();
      ordered.add(oldest);
      oldest.getRerunsList().forEach(rerun -> frontier.add(sweep(rerun)));
    }
    return ordered;
  }

  private Sweep sweep(String id) {
    var request = GetSweepRequest.newBuilder().setId(id).setDetail(true);
    return CancelledRuns.settled(() -> client.call(JobsGrpc.getGetSweepMethod(), request.build()));
  }

  private void header(JsonGenerator json, Selector selector) throws IOException {
    var cluster =
        client.call(AdminGrpc.getGetClusterMethod(), ClusterStatusRequest.getDefaultInstance());
    json.writeNumberField("format", ExportFile.FORMAT);
    json.writeStringField("squall", Release.VERSION);
    json.writeNumberField("apiLevel", Math.min(Release.API_LEVEL, cluster.getApiLevel()));
    json.writeStringField("cluster", cluster.getClusterId());
    json.writeNumberField("atMs", System.currentTimeMillis());
    ProtoJson.writeFields(json, selector);
  }

  /** Of a queue or the cluster. Each sweep is there whole, or not at all if it came later. */
  private void writeSweepsAndJobs(Selector selector) {
    Map<String, Integer> unwritten = new HashMap<>();
    for (Sweep sweep : sweeps(selector.getQueue(), true)) {
      writeSweep(sweep.getUnsettled() == 0 ? sweep : sweep(sweep.getId()));
      unwritten.put(sweep.getId(), sweep.getTotal());
    }
    for (ListedJob job : list(selector)) {
      if (!job.isOfASweep()
          || unwritten.computeIfPresent(Ids.sweepOf(job.id()), (_, left) -> left - 1) != null) {
        writeJob(job);
      }
    }
    unwritten.values().removeIf(left -> left == 0);
    if (Selectors.isNarrowed(selector)) {
      // A filter leaves jobs out by right, so only a sweep that is gone may lack some.
      sweeps(selector.getQueue(), false).forEach(sweep -> unwritten.remove(sweep.getId()));
    }
    if (!unwritten.isEmpty()) {
      throw CliException.usage(
          "The export lacks jobs of %s, which was deleted or submitted meanwhile. Export again.",
          Collections.min(unwritten.keySet()));
    }
  }

  private Iterable<Sweep> sweeps(String queue, boolean detail) {
    var request = ListSweepsRequest.newBuilder().setQueue(queue).setDetail(detail);
    Function<String, ListSweepsReply> page =
        token -> client.call(JobsGrpc.getListSweepsMethod(), request.setPageToken(token).build());
    Iterable<ListSweepsReply> pages =
        () ->
            new AbstractSequentialIterator<>(page.apply("")) {
              @Override
              protected @Nullable ListSweepsReply computeNext(ListSweepsReply last) {
                String token = last.getNextPageToken();
                return token.isEmpty() ? null : page.apply(token);
              }
            };
    return FluentIterable.from(pages).transformAndConcat(ListSweepsReply::getSweepsList);
  }

  private Iterable<ListedJob> list(Selector selector) {
    if (Selectors.isByState(selector)) {
      // Counted first: if all have ended by now, the listing has every result that it asks for.
      Counts all = Selectors.count(client, Selectors.inAnyState(selector));
      unfinishedInAnyState += all.getQueued() + all.getRunning();
    }
    return client.download(selector);
  }

  private void writeSweep(Sweep sweep) {
    line("sweep", sweep);
    jobsLacking.put(sweep.getId(), sweep.getTotal());
  }

  private void writeJobs(Selector selector) {
    for (ListedJob job : list(selector)) {
      writeJob(job);
    }
  }

  private void writeJob(ListedJob job) {
    writeFilesOnce(job);
    out.write(job);
    jobs++;
    if (job.isOfASweep()) {
      jobsLacking.merge(Ids.sweepOf(job.id()), -1, Integer::sum);
    }
    unfinished += job.hasEnded() && !job.unsettled() ? 0 : 1;
  }

  private void writeFilesOnce(ListedJob job) {
    if (digestsWritten.size() > DIGESTS_REMEMBERED) {
      digestsWritten.clear();
    }
    String digest = job.filesDigest();
    if (!digest.isEmpty() && digestsWritten.add(digest)) {
      var files = client.call(JobsGrpc.getGetFilesMethod(), Selectors.job(job.id())).toBuilder();
      // An export goes to people who may not read the keys among a submitter's variables.
      files.getFilesBuilderList().stream()
          .filter(File.Builder::getInherited)
          .forEach(File.Builder::clearData);
      line(
          "files",
          json -> {
            json.writeStringField("digest", digest);
            ProtoJson.writeFields(json, files.build());
          });
    }
  }

  private void writeActions(Selector selector) {
    var request = ListActionsRequest.newBuilder().setSelector(selector);
    do {
      ListActionsReply page = client.call(JobsGrpc.getListActionsMethod(), request.build());
      for (Action action : page.getActionsList()) {
        line("action", action);
      }
      request.setPageToken(page.getNextPageToken());
    } while (!request.getPageToken().isEmpty());
  }

  private void line(String kind, Message message) {
    line(kind, json -> ProtoJson.writeFields(json, message));
  }

  private void line(String kind, ProtoJson.Content fields) {
    out.write(
        ProtoJson.toString(
            json -> {
              json.writeStartObject();
              json.writeObjectFieldStart(kind);
              fields.writeTo(json);
              json.writeEndObject();
              json.writeEndObject();
              json.writeRaw('\n');
            }));
  }
}
