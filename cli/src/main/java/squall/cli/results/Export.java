package squall.cli.results;

import com.fasterxml.jackson.core.JsonGenerator;
import com.google.protobuf.Message;
import java.io.IOException;
import java.io.OutputStream;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import squall.api.Action;
import squall.api.AdminGrpc;
import squall.api.ClusterStatusRequest;
import squall.api.GetSweepRequest;
import squall.api.Ids;
import squall.api.Job;
import squall.api.JobsGrpc;
import squall.api.ListActionsReply;
import squall.api.ListActionsRequest;
import squall.api.ListSweepsReply;
import squall.api.ListSweepsRequest;
import squall.api.Release;
import squall.api.Selector;
import squall.api.Sweep;
import squall.cli.exports.ExportFile;
import squall.cli.output.ProtoJson;
import squall.cli.select.Selectors;
import squall.client.JobStates;
import squall.client.SquallClient;

/**
 * The auditor's record. Each line is an object with one key that says what it holds: "export"
 * first, then any of "sweep", "files", "job" and "action", and "end" only if nothing is missing.
 */
final class Export {
  /** Past this many, a set of files may be written twice, which costs only space. */
  private static final int DIGESTS_REMEMBERED = 100_000;

  private final SquallClient client;
  private final JsonGenerator json;
  private final Set<String> digestsWritten = new HashSet<>();
  private long jobs;
  private long unfinished;

  Export(SquallClient client, OutputStream out) throws IOException {
    this.client = client;
    this.json = ProtoJson.generator(out);
  }

  /** Returns the number of jobs written. */
  long write(Selector selector) throws IOException {
    line("export", _ -> header(selector));
    if (Ids.isSweep(selector.getId())) {
      for (Sweep sweep : family(selector.getId())) {
        line("sweep", sweep);
        writeJobs(selector.toBuilder().setId(sweep.getId()).build());
        writeActions(Selectors.of(sweep.getId()));
      }
    } else {
      if (selector.getId().isEmpty()) {
        writeSweeps(selector.getQueue());
      } else if (client.job(selector.getId()).hasIndex()) {
        line("sweep", sweep(Ids.sweepOf(selector.getId())));
      }
      writeJobs(selector);
      writeActions(selector.toBuilder().clearWhere().clearWhereNot().build());
    }
    line("end", _ -> totals());
    json.flush();
    return jobs;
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
    return client.call(JobsGrpc.getGetSweepMethod(), request.build());
  }

  private void header(Selector selector) throws IOException {
    json.writeNumberField("format", ExportFile.FORMAT);
    json.writeStringField("squall", Release.VERSION);
    json.writeStringField("cluster", clusterId());
    json.writeNumberField("atMs", System.currentTimeMillis());
    ProtoJson.writeFields(json, selector);
  }

  private String clusterId() {
    var request = ClusterStatusRequest.getDefaultInstance();
    return client.call(AdminGrpc.getGetClusterMethod(), request).getClusterId();
  }

  private void totals() throws IOException {
    json.writeNumberField("jobs", jobs);
    json.writeNumberField("unfinished", unfinished);
  }

  private void writeSweeps(String queue) throws IOException {
    var request = ListSweepsRequest.newBuilder().setQueue(queue).setDetail(true);
    do {
      ListSweepsReply page = client.call(JobsGrpc.getListSweepsMethod(), request.build());
      for (Sweep sweep : page.getSweepsList()) {
        line("sweep", sweep);
      }
      request.setPageToken(page.getNextPageToken());
    } while (!request.getPageToken().isEmpty());
  }

  private void writeJobs(Selector selector) throws IOException {
    for (Job job : client.list(selector)) {
      writeFilesOnce(job);
      line("job", _ -> JsonLayout.writeFields(json, job));
      jobs++;
      unfinished += JobStates.hasEnded(job) ? 0 : 1;
    }
  }

  private void writeFilesOnce(Job job) throws IOException {
    if (digestsWritten.size() > DIGESTS_REMEMBERED) {
      digestsWritten.clear();
    }
    String digest = job.getSpec().getFilesDigest();
    if (!digest.isEmpty() && digestsWritten.add(digest)) {
      Message files = client.call(JobsGrpc.getGetFilesMethod(), Selectors.job(job.getId()));
      line(
          "files",
          _ -> {
            json.writeStringField("digest", digest);
            ProtoJson.writeFields(json, files);
          });
    }
  }

  private void writeActions(Selector selector) throws IOException {
    var request = ListActionsRequest.newBuilder().setSelector(selector);
    do {
      ListActionsReply page = client.call(JobsGrpc.getListActionsMethod(), request.build());
      for (Action action : page.getActionsList()) {
        line("action", action);
      }
      request.setPageToken(page.getNextPageToken());
    } while (!request.getPageToken().isEmpty());
  }

  private void line(String kind, Message message) throws IOException {
    line(kind, _ -> ProtoJson.writeFields(json, message));
  }

  private void line(String kind, ProtoJson.Content fields) throws IOException {
    json.writeStartObject();
    json.writeObjectFieldStart(kind);
    fields.writeTo(json);
    json.writeEndObject();
    json.writeEndObject();
    json.writeRaw('\n');
  }
}
