package squall.server.jobs.visit;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static squall.api.Question.KindCase.EXEC;
import static squall.api.Question.KindCase.OPEN_FILE;
import static squall.server.call.Refusal.Kind.CONFLICT;
import static squall.server.call.Refusal.Kind.FORBIDDEN;
import static squall.server.call.Refusal.Kind.INVALID;
import static squall.server.call.Refusal.Kind.UNAVAILABLE;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.Message;
import java.util.Base64;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Supplier;
import squall.api.Action;
import squall.api.Answer;
import squall.api.ExecRequest;
import squall.api.Job;
import squall.api.JobState;
import squall.api.Limits;
import squall.api.OpenFileRequest;
import squall.api.Piece;
import squall.api.Question;
import squall.api.Question.KindCase;
import squall.api.ReadVisitRequest;
import squall.api.Selector;
import squall.api.SilentWorkers;
import squall.api.Tail;
import squall.api.Token;
import squall.api.Visit;
import squall.api.WriteVisitReply;
import squall.api.WriteVisitRequest;
import squall.core.model.JobId;
import squall.core.proto.Order;
import squall.core.proto.Ruling;
import squall.core.proto.Touch;
import squall.server.FrontParts;
import squall.server.call.Refusal;
import squall.server.fleet.Machines;
import squall.server.jobs.find.Finder;
import squall.server.jobs.input.Checks;
import squall.server.jobs.input.Digest;
import squall.server.jobs.input.IdempotencyKeys;
import squall.server.jobs.input.Rights;
import squall.server.jobs.input.Rights.Deed;
import squall.server.jobs.input.Specs;
import squall.server.jobs.read.Privacy;
import squall.server.objects.ListedFiles;
import squall.server.proto.TailRequest;

/**
 * Looks into running jobs, by asking their workers. No server keeps anything of a visit: its ID
 * names the worker, so each call may go through another server. Each method checks its request, and
 * returns what the loop is to do. See journal/hung-tests.md.
 */
public record VisitCalls(FrontParts parts, Finder finder, Machines machines) {
  private static final int BUSY_RETRY_MS = 2_000;
  private static final int PATH_BYTES = 4_096;

  /** The job, with what its worker measures if it runs and that answers. */
  public Supplier<CompletableFuture<Job>> withLive(String text, ListedFiles files) {
    JobId id = finder.jobId(text);
    return () ->
        finder
            .job(id, false)
            .thenCompose(
                job ->
                    job.getState() != JobState.JOB_STATE_RUNNING
                        ? files.addTo(job)
                        : machines
                            .ask(with(addressOf(job), question -> question.setLive(true)))
                            .thenApply(heard -> withLive(job, heard)));
  }

  private static Job withLive(Job job, Optional<Tail> heard) {
    Answer answer = heard.map(Tail::getAnswer).orElse(Answer.getDefaultInstance());
    return answer.hasLive() ? job.toBuilder().setLive(answer.getLive()).build() : job;
  }

  /** The command starts only once it is on record, and is on record only if it may start. */
  public Supplier<CompletableFuture<Visit>> exec(ExecRequest request, Token token) {
    JobId id = finder.jobId(request.getId());
    Specs.checkWords(request.getCommandList());
    Checks.atMost("Bytes in a command", request.getSerializedSize(), Limits.PIECE_BYTES);
    ByteString key = key("exec", request, request.getKey(), token);
    return () ->
        running(id, EXEC, token)
            .thenCompose(
                job -> {
                  TailRequest visit = visitOf(job, key, EXEC, token);
                  return ask(visit)
                      .thenApply(
                          holder -> visit.toBuilder().setInstance(holder.getInstance()).build())
                      .thenCompose(
                          held ->
                              record(id, job, request, held, token)
                                  .thenCompose(
                                      _ -> begin(held, question -> question.setExec(request))));
                });
  }

  public Supplier<CompletableFuture<Visit>> openFile(OpenFileRequest request, Token token) {
    JobId id = finder.jobId(request.getId());
    if (request.getPath().isEmpty()) {
      throw INVALID.because("Give the `path` of a file in the job's folder.");
    }
    Checks.noNul("the path", request.getPath());
    Checks.atMost("Bytes in a path", request.getPathBytes().size(), PATH_BYTES);
    Checks.inRange("last_bytes", request.getLastBytes(), Long.MAX_VALUE);
    ByteString key = key("file", request, request.getKey(), token);
    return () ->
        running(id, OPEN_FILE, token)
            .thenCompose(
                job ->
                    begin(
                        visitOf(job, key, OPEN_FILE, token),
                        question -> question.setOpenFile(request)));
  }

  public Supplier<CompletableFuture<Piece>> read(ReadVisitRequest request, Token token) {
    TailRequest visit = parse(request.getVisit());
    return () ->
        goOn(visit, token, question -> question.setRead(request.toBuilder().clearVisit()))
            .thenApply(Answer::getPiece);
  }

  public Supplier<CompletableFuture<WriteVisitReply>> write(
      WriteVisitRequest request, Token token) {
    TailRequest visit = parse(request.getVisit());
    Checks.atMost("Bytes of input in one call", request.getInput().size(), Limits.PIECE_BYTES);
    Checks.inRange("offset", request.getOffset(), Long.MAX_VALUE);
    return () ->
        goOn(visit, token, question -> question.setWrite(request.toBuilder().clearVisit()))
            .thenApply(answer -> WriteVisitReply.newBuilder().setTaken(answer.getTaken()).build());
  }

  private CompletableFuture<Answer> goOn(
      TailRequest visit, Token token, Function<Question.Builder, Question.Builder> what) {
    KindCase kind = visit.getQuestion().getKindCase();
    TailRequest own =
        with(visit, question -> question.setBy(visitor(token, kind, visit.getJobId())));
    return admit(finder.jobId(visit.getJobId()), kind, token)
        .thenCompose(_ -> ask(with(own, what)));
  }

  /** Each call of a visit needs the right that its first did. A file may be one of the inputs. */
  private CompletableFuture<Job> admit(JobId id, KindCase kind, Token token) {
    return finder
        .job(id, false)
        .thenCompose(
            job -> {
              if (kind == EXEC) {
                Rights.check(token, Deed.EXEC, job.getSpec().getQueue(), job.getSubmittedBy());
                return completedFuture(job);
              }
              return new Privacy(finder).checkFolder(token, job).thenApply(_ -> job);
            });
  }

  /**
   * A worker lets only the same visitor go on. So an ID that names another job or kind, for which
   * its token has the right, reaches no visit.
   */
  private static String visitor(Token token, KindCase kind, String job) {
    return String.join(" ", token.getName(), kind.name(), job);
  }

  /** Empty if the caller gave none. Another request under the same key is another visit. */
  private static ByteString key(String kind, Message request, String key, Token token) {
    return IdempotencyKeys.hash(kind, key).isEmpty()
        ? ByteString.EMPTY
        : new Digest().add(kind).add(token.getName()).add(request).finish();
  }

  private CompletableFuture<Job> running(JobId id, KindCase kind, Token token) {
    return admit(id, kind, token)
        .thenApply(
            job -> {
              if (job.getState() != JobState.JOB_STATE_RUNNING) {
                throw notRunning(job.getId());
              }
              return job;
            });
  }

  private static Refusal notRunning(String id) {
    return CONFLICT.because(
        "%s is not running, so it has no folder or process. `squall status %1$s` shows its state."
            .formatted(id));
  }

  private static TailRequest addressOf(Job job) {
    return TailRequest.newBuilder()
        .setWorker(job.getAttemptsList().getLast().getWorker())
        .setJobId(job.getId())
        .setQuestion(Question.newBuilder().setEpoch(job.getEpoch()))
        .build();
  }

  private TailRequest visitOf(Job job, ByteString key, KindCase kind, Token token) {
    String by = visitor(token, kind, job.getId());
    ByteString visit = IdempotencyKeys.orDraw(key, parts.loop());
    return with(addressOf(job), question -> question.setBy(by).setVisit(visit));
  }

  private static TailRequest with(
      TailRequest address, Function<Question.Builder, Question.Builder> change) {
    return address.toBuilder().setQuestion(change.apply(address.getQuestion().toBuilder())).build();
  }

  /** Marks the job as touched, in the entry that records who ran what. */
  private CompletableFuture<?> record(
      JobId id, Job job, ExecRequest request, TailRequest visit, Token token) {
    String command =
        String.join(" ", request.getCommandList().stream().map(VisitCalls::quoted).toList());
    Order.Builder order =
        Order.newBuilder()
            .setKey(visit.getQuestion().getVisit())
            .setDigest(new Digest().add(job.getEpoch()).finish())
            .setBy(token.getName())
            .setTouch(
                Touch.newBuilder()
                    .setBatch(id.batch())
                    .setIndex(id.index())
                    .setEpoch(job.getEpoch()))
            .setAudit(
                Action.newBuilder()
                    .setWhat("exec")
                    .setSelector(Selector.newBuilder().setId(job.getId()))
                    .setQueue(job.getSpec().getQueue())
                    .setDetail(command));
    return parts
        .partitions()
        .order(id.partition(finder.partitionCount()), order.build())
        .thenAccept(
            reply -> {
              if (reply.getRuling() != Ruling.RULING_ACCEPTED) {
                throw CONFLICT.because("That attempt of %s has ended.".formatted(job.getId()));
              }
            });
  }

  /** As a shell would need it. */
  private static String quoted(String word) {
    return word.matches("[\\w./=:,@%+-]+") ? word : "'" + word.replace("'", "'\\''") + "'";
  }

  private CompletableFuture<Visit> begin(
      TailRequest visit, Function<Question.Builder, Question.Builder> what) {
    TailRequest first = with(visit, what);
    return ask(first)
        .thenApply(
            answer -> {
              TailRequest.Builder id = bare(first).toBuilder().setInstance(answer.getInstance());
              byte[] bytes = id.build().toByteArray();
              return Visit.newBuilder()
                  .setVisit(Base64.getUrlEncoder().withoutPadding().encodeToString(bytes))
                  .build();
            });
  }

  /** A caller may have made the ID up, so only its address and its kind are taken. */
  private TailRequest parse(String visit) {
    Checks.atMost("Characters in `visit`", visit.length(), PATH_BYTES);
    TailRequest given;
    try {
      given = TailRequest.parseFrom(Base64.getUrlDecoder().decode(visit));
    } catch (InvalidProtocolBufferException | IllegalArgumentException _) {
      given = TailRequest.getDefaultInstance();
    }
    if (!given.hasInstance() || JobId.parse(given.getJobId(), finder.partitionCount()) == null) {
      throw INVALID.because("`visit` must be one that Exec or OpenFile gave.");
    }
    return bare(given);
  }

  /** A visit's address and its kind. */
  private static TailRequest bare(TailRequest visit) {
    Question given = visit.getQuestion();
    Question.Builder question =
        Question.newBuilder().setEpoch(given.getEpoch()).setVisit(given.getVisit());
    if (given.hasExec()) {
      question.setExec(ExecRequest.getDefaultInstance());
    } else {
      question.setOpenFile(OpenFileRequest.getDefaultInstance());
    }
    return visit.toBuilder().setQuestion(question).build();
  }

  private CompletableFuture<Answer> ask(TailRequest request) {
    return machines
        .ask(request)
        .thenCompose(
            heard ->
                heard.isPresent()
                    ? completedFuture(accepted(heard.get(), request))
                    : whySilent(request));
  }

  /** Its worker may be between two servers, for as long as it has the lease. */
  private CompletableFuture<Answer> whySilent(TailRequest request) {
    return finder
        .job(finder.jobId(request.getJobId()), true)
        .thenApply(
            job -> {
              if (job.getState() == JobState.JOB_STATE_RUNNING
                  && job.getEpoch() == request.getQuestion().getEpoch()) {
                throw UNAVAILABLE.because(SilentWorkers.refusal(request.getWorker()));
              }
              throw CONFLICT.because(
                  "That attempt of %s has ended, and its worker %s does not answer."
                      .formatted(job.getId(), request.getWorker()));
            });
  }

  private Answer accepted(Tail heard, TailRequest request) {
    if (!heard.hasAnswer()) {
      throw CONFLICT.because(
          "The worker %s is too old to look into its jobs.".formatted(request.getWorker()));
    }
    Answer answer = heard.getAnswer();
    return switch (answer.getRefusal()) {
      case REFUSAL_UNSPECIFIED -> answer;
      case REFUSAL_TOO_LATE, UNRECOGNIZED -> throw CONFLICT.because(answer.getWhy());
      case REFUSAL_INVALID -> throw INVALID.because(answer.getWhy());
      case REFUSAL_FORBIDDEN -> throw FORBIDDEN.because(answer.getWhy());
      case REFUSAL_BUSY ->
          throw Refusal.overloaded(answer.getWhy(), BUSY_RETRY_MS, parts.loop().random());
    };
  }
}
