package squall.server.jobs.act;

import static squall.server.call.Refusal.Kind.INVALID;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.roaringbitmap.RoaringBitmap;
import squall.api.PreviewReply;
import squall.api.PreviewRequest;
import squall.api.Token;
import squall.api.Verb;
import squall.core.model.Codecs;
import squall.core.model.JobId;
import squall.core.model.JobRanges;
import squall.core.proto.BatchRanges;
import squall.core.proto.PreviewQuery;
import squall.core.proto.Previewed;
import squall.core.proto.Query;
import squall.core.proto.QueryReply;
import squall.platform.Loop;
import squall.server.call.Refusal;
import squall.server.jobs.find.Finder;
import squall.server.jobs.find.JobWalk;
import squall.server.jobs.find.ReadLimit;
import squall.server.jobs.find.Target;
import squall.server.jobs.input.Checks;
import squall.server.jobs.input.Rights;
import squall.server.jobs.input.Rights.Deed;

/**
 * Says which jobs an action would change, and gives the caller their list, to which the action can
 * then be held. No server keeps it. See journal/previews.md.
 */
public final class Previews {
  /** Even in base64, a preview then fits in a request. */
  private static final int MOST_BYTES = 4 << 20;

  /**
   * Each batch in a list takes about 15 bytes of it, and ten times as much while it is gathered.
   */
  private static final int MOST_BATCHES = 200_000;

  private static final int OTHER_RUNS_NAMED = 5;
  private static final int SCANS_AT_ONCE = 2;
  private static final int VERSION = 1;
  private static final Set<Verb> VERBS =
      Set.of(
          Verb.VERB_CANCEL,
          Verb.VERB_HOLD,
          Verb.VERB_RELEASE,
          Verb.VERB_REQUEUE,
          Verb.VERB_FAIL,
          Verb.VERB_WAIVE);

  private final Finder finder;
  private final ReadLimit scans;

  public Previews(Loop loop, Finder finder) {
    this.finder = finder;
    scans = new ReadLimit(loop, SCANS_AT_ONCE);
  }

  /** Checks the request, on any thread, and returns what the loop is to do. */
  public Supplier<CompletableFuture<PreviewReply>> preview(PreviewRequest request, Token token) {
    Verb verb = request.getVerb();
    if (verb != Verb.VERB_UNSPECIFIED) {
      checkVerb(verb);
    }
    Target named = ValidatedAction.target(verb, request.getSelector(), finder.partitionCount());
    String queue = named.scope().getQueue();
    Target allowed =
        named.ownedBy(queue.isEmpty() ? "" : Rights.ownerInQueue(token, Deed.of(verb, 0), queue));
    return () -> scans.run(() -> finder.read(allowed, target -> read(verb, target)));
  }

  static void checkVerb(Verb verb) {
    if (!VERBS.contains(verb)) {
      throw INVALID.because(
          "A preview is only for VERB_CANCEL, VERB_HOLD, VERB_RELEASE, VERB_REQUEUE, VERB_FAIL,"
              + " VERB_WAIVE and reruns.");
    }
  }

  /** Reads the list that a caller has sent back. */
  public static Previewed parse(ByteString preview) {
    Checks.atMost("Bytes in a preview", preview.size(), MOST_BYTES);
    Previewed jobs;
    try {
      jobs = Previewed.parseFrom(preview);
    } catch (InvalidProtocolBufferException e) {
      throw foreign();
    }
    long last = 0;
    for (BatchRanges batch : jobs.getBatchesList()) {
      if (batch.getBatch() <= last) {
        throw foreign();
      }
      last = batch.getBatch();
    }
    if (jobs.getVersion() != VERSION) {
      throw foreign();
    }
    return jobs;
  }

  private static Refusal foreign() {
    return INVALID.because("`preview` must be that of a reply to Preview, unchanged.");
  }

  private CompletableFuture<PreviewReply> read(Verb verb, Target target) {
    PreviewQuery query =
        PreviewQuery.newBuilder().setVerb(verb).setWithReruns(target.withReruns()).build();
    Found found = new Found();
    JobWalk scan =
        new JobWalk(
            page -> Query.newBuilder().setPreview(query.toBuilder().setScan(page)), found::add);
    return finder.scan(target, scan).thenApply(_ -> found.reply());
  }

  /** By batch, from all partitions. */
  private static final class Found {
    private final Map<Long, RoaringBitmap> selected = new TreeMap<>();
    private final Map<Long, RoaringBitmap> all = new TreeMap<>();

    void add(QueryReply page) {
      add(page.getPreviewedMap(), selected);
      add(page.getPreviewedMap(), all);
      add(page.getPreviewedRunsMap(), all);
      if (all.size() > MOST_BATCHES) {
        throw tooMany();
      }
    }

    private static void add(Map<Long, ByteString> some, Map<Long, RoaringBitmap> to) {
      some.forEach(
          (batch, jobs) ->
              to.computeIfAbsent(batch, _ -> new RoaringBitmap()).or(Codecs.bitmap(jobs)));
    }

    PreviewReply reply() {
      PreviewReply.Builder reply = PreviewReply.newBuilder();
      Previewed.Builder list = Previewed.newBuilder().setVersion(VERSION);
      all.forEach(
          (batch, jobs) -> {
            RoaringBitmap others =
                RoaringBitmap.andNot(jobs, selected.getOrDefault(batch, new RoaringBitmap()));
            reply
                .setJobs(reply.getJobs() + jobs.getLongCardinality())
                .setOtherRuns(reply.getOtherRuns() + others.getLongCardinality());
            others.stream()
                .limit(OTHER_RUNS_NAMED - reply.getOtherRunIdsCount())
                .forEach(index -> reply.addOtherRunIds(new JobId(batch, index).toString()));
            list.addBatches(JobRanges.encode(batch, jobs));
          });
      ByteString preview = list.build().toByteString();
      if (preview.size() > MOST_BYTES) {
        throw tooMany();
      }
      return reply.setPreview(preview).build();
    }

    private static Refusal tooMany() {
      return INVALID.because(
          "These jobs are too many and too scattered for a preview. Narrow the selection, or use"
              + " the `squall` command, which needs none.");
    }
  }
}
