package squall.worker.visits;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static squall.api.Answer.Refusal.REFUSAL_BUSY;
import static squall.api.Answer.Refusal.REFUSAL_FORBIDDEN;
import static squall.api.Answer.Refusal.REFUSAL_INVALID;
import static squall.api.Answer.Refusal.REFUSAL_TOO_LATE;

import com.google.common.base.Throwables;
import com.google.protobuf.ByteString;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.WeakHashMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import squall.api.Answer;
import squall.api.Limits;
import squall.api.Piece;
import squall.api.Question;
import squall.api.WriteVisitRequest;
import squall.worker.Scheduler;

/**
 * Answers the servers' questions about running jobs, and keeps the visits that they begin. A visit
 * outlasts its job, so that its last bytes can be read. Lives on the worker's scheduler. See
 * journal/hung-tests.md.
 */
public final class Visits {
  /** How long a read waits for output, and a write for room. */
  private static final long WAIT_MS = 1_000;

  /** Every question is answered within this time, since its server counts those that are open. */
  private static final long ANSWER_MS = 1_400;

  private static final long IDLE_MS = 60_000;

  /** Those that are open, or were used in the last minute. */
  private static final int MOST_REMEMBERED = 4_096;

  private static final int COMMANDS_IN_ATTEMPT = 100_000;

  private static final class Entry {
    final String by;

    /** Null once it has ended. */
    @Nullable CompletableFuture<OpenVisit> visit;

    long usedMs;

    Entry(String by, CompletableFuture<OpenVisit> visit) {
      this.by = by;
      this.visit = visit;
    }

    boolean isOpen() {
      return visit != null
          && !visit.isCompletedExceptionally()
          && !(visit.isDone() && visit.join().isOver());
    }

    void end() {
      if (visit != null) {
        var _ = visit.thenAccept(OpenVisit::close);
        visit = null;
      }
    }
  }

  private final Scheduler scheduler;
  private final Map<ByteString, Entry> entries = new LinkedHashMap<>();

  /** The visits that each attempt has run, so that no repeat runs one again, however late. */
  private final Map<Host, Set<ByteString>> commands = new WeakHashMap<>();

  public Visits(Scheduler scheduler) {
    this.scheduler = scheduler;
  }

  /**
   * The answer comes on the scheduler. It is empty if the question is for another worker, or takes
   * too long.
   *
   * @param host the attempt that the question names, if it runs here
   */
  public CompletableFuture<Optional<Answer>> answer(Question question, @Nullable Host host) {
    Entry known = entries.get(question.getVisit());
    if (known == null && host == null && !question.hasRead() && !question.hasWrite()) {
      return completedFuture(Optional.empty());
    }
    CompletableFuture<Optional<Answer>> answer =
        completedFuture(question)
            .thenCompose(_ -> known == null ? askHost(question, host) : askVisit(question, known))
            .handleAsync(
                (value, failure) -> Optional.of(failure == null ? value : refusal(failure)),
                scheduler);
    scheduler.schedule(ANSWER_MS, () -> answer.complete(Optional.empty()));
    return answer;
  }

  private static Answer refusal(Throwable failure) {
    Throwable cause = Throwables.getRootCause(failure);
    return (cause instanceof Refused refused
            ? refused
            : new Refused(REFUSAL_INVALID, "The worker could not answer: " + cause))
        .toAnswer();
  }

  private CompletableFuture<Answer> askHost(Question question, @Nullable Host host) {
    if (host == null || question.hasRead() || question.hasWrite()) {
      throw over();
    }
    return switch (question.getKindCase()) {
      case LIVE -> host.live().thenApply(live -> Answer.newBuilder().setLive(live).build());
      case EXEC -> begin(question, () -> execOnce(question, host));
      case OPEN_FILE -> begin(question, () -> host.openFile(question.getOpenFile()));
      case READ, WRITE, KIND_NOT_SET -> {
        requireRoom();
        requireFewCommands(host);
        yield host.mayExec().thenApply(_ -> Answer.getDefaultInstance());
      }
    };
  }

  private CompletableFuture<Guest> execOnce(Question question, Host host) {
    requireFewCommands(host);
    if (!commands.computeIfAbsent(host, _ -> new HashSet<>()).add(question.getVisit())) {
      throw over();
    }
    return host.exec(question.getExec().getCommandList());
  }

  private void requireFewCommands(Host host) {
    if (commands.getOrDefault(host, Set.of()).size() >= COMMANDS_IN_ATTEMPT) {
      throw new Refused(
          REFUSAL_INVALID,
          "One attempt may run at most %,d commands for users.".formatted(COMMANDS_IN_ATTEMPT));
    }
  }

  private CompletableFuture<Answer> begin(
      Question question, Supplier<CompletableFuture<Guest>> guest) {
    requireRoom();
    Entry entry =
        new Entry(
            question.getBy(),
            guest.get().thenApplyAsync(it -> new OpenVisit(it, scheduler), scheduler));
    entries.put(question.getVisit(), entry);
    scheduler.schedule(IDLE_MS, () -> forgetIfIdle(question.getVisit(), entry));
    return askVisit(question, entry);
  }

  private void requireRoom() {
    if (entries.size() >= MOST_REMEMBERED
        || entries.values().stream().filter(Entry::isOpen).count() >= Limits.VISITS) {
      throw new Refused(
          REFUSAL_BUSY,
          "The job's worker has too many commands and files open for users. It takes %d at once."
              .formatted(Limits.VISITS));
    }
  }

  private void forgetIfIdle(ByteString id, Entry entry) {
    long leftMs = entry.usedMs + IDLE_MS - scheduler.nowMs();
    if (leftMs > 0) {
      scheduler.schedule(leftMs, () -> forgetIfIdle(id, entry));
    } else {
      entries.remove(id);
      entry.end();
    }
  }

  private CompletableFuture<Answer> askVisit(Question question, Entry entry) {
    if (!entry.by.equals(question.getBy())) {
      throw new Refused(REFUSAL_FORBIDDEN, "Another token began that visit.");
    }
    entry.usedMs = scheduler.nowMs();
    if (question.getWrite().getLeave()) {
      entry.end();
      return completedFuture(Answer.getDefaultInstance());
    }
    if (entry.visit == null) {
      throw over();
    }
    return entry.visit.thenCompose(
        visit ->
            switch (question.getKindCase()) {
              case READ -> read(visit, question.getRead().getPiece());
              case WRITE -> write(visit, question.getWrite());
              case LIVE, EXEC, OPEN_FILE, KIND_NOT_SET ->
                  completedFuture(Answer.getDefaultInstance());
            });
  }

  private CompletableFuture<Answer> read(OpenVisit visit, long number) {
    return orAfterWait(visit.read(number), Piece.newBuilder().setNext(number).build())
        .thenApply(piece -> Answer.newBuilder().setPiece(piece).build());
  }

  private CompletableFuture<Answer> write(OpenVisit visit, WriteVisitRequest request) {
    return orAfterWait(visit.whenWritable().thenApply(_ -> true), false)
        .thenApply(
            _ -> {
              visit.write(request);
              return Answer.newBuilder().setTaken(visit.taken()).build();
            });
  }

  private <T> CompletableFuture<T> orAfterWait(CompletableFuture<T> awaited, T otherwise) {
    if (awaited.isDone()) {
      return awaited;
    }
    CompletableFuture<T> first = awaited.copy();
    scheduler.schedule(WAIT_MS, () -> first.complete(otherwise));
    return first;
  }

  private static Refused over() {
    return new Refused(REFUSAL_TOO_LATE, "That visit has ended, or had no call for a minute.");
  }
}
