package squall.worker;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import squall.api.Answer;
import squall.api.Answer.Refusal;
import squall.api.ExecRequest;
import squall.api.Limits;
import squall.api.Piece;
import squall.api.Question;
import squall.api.ReadVisitRequest;
import squall.api.WriteVisitRequest;
import squall.worker.visits.Guest;
import squall.worker.visits.Host;
import squall.worker.visits.Visits;

/** Any call of a visit may be repeated, and no visit holds much, or for long. */
final class VisitsTest {
  private final FakeTime time = new FakeTime(1);
  private final Visits visits = new Visits(time.new Cpu());
  private final List<Command> commands = new ArrayList<>();

  private @Nullable Host job =
      new Host() {
        @Override
        public CompletableFuture<Guest> exec(List<String> command) {
          commands.add(new Command());
          return completedFuture(commands.getLast());
        }
      };

  private static final class Command implements Guest {
    final StringBuilder input = new StringBuilder();
    int reads;
    boolean isSilent;
    boolean isDeaf;
    boolean hasExited;
    boolean closed;

    @Override
    public CompletableFuture<Piece> read() {
      if (hasExited) {
        return completedFuture(Piece.newBuilder().setExitCode(3).build());
      }
      Piece piece = Piece.newBuilder().setOutput(ByteString.copyFromUtf8("" + reads++)).build();
      return isSilent ? new CompletableFuture<>() : completedFuture(piece);
    }

    @Override
    public CompletableFuture<?> write(ByteString bytes) {
      input.append(bytes.toStringUtf8());
      return isDeaf ? new CompletableFuture<>() : completedFuture(true);
    }

    @Override
    public void close() {
      closed = true;
    }
  }

  @Test
  void aRepeatStartsNoSecondCommandEvenAfterTheFirstHasEnded() {
    exec("a");
    exec("a");
    leave("a");

    assertThat(exec("a").getRefusal()).isEqualTo(Refusal.REFUSAL_TOO_LATE);
    assertThat(commands).singleElement().matches(it -> it.closed);
  }

  @Test
  void norDoesOneThatComesHoursLate() {
    exec("a");
    time.advance(7_200_000);

    assertThat(exec("a").getRefusal()).isEqualTo(Refusal.REFUSAL_TOO_LATE);
    assertThat(exec("b").getRefusal()).isEqualTo(Refusal.REFUSAL_UNSPECIFIED);
    assertThat(commands).hasSize(2);
  }

  @Test
  void onlyTheLatestPieceIsHeldAndNothingIsReadAhead() {
    exec("a");

    assertThat(List.of(read("a", 0), read("a", 0), read("a", 1), read("a", 1)))
        .map(it -> it.getPiece().getOutput().toStringUtf8())
        .containsExactly("0", "0", "1", "1");
    assertThat(read("a", 0).getRefusal()).isEqualTo(Refusal.REFUSAL_INVALID);
    assertThat(read("a", 3).getRefusal()).isEqualTo(Refusal.REFUSAL_INVALID);
    assertThat(commands.getFirst().reads).isEqualTo(2);
  }

  @Test
  void aSilentCommandGivesAnEmptyPieceAndIsReadOnlyOnce() {
    exec("a");
    commands.getFirst().isSilent = true;

    assertThat(List.of(read("a", 0), read("a", 0)))
        .map(Answer::getPiece)
        .containsOnly(Piece.getDefaultInstance());
    assertThat(commands.getFirst().reads).isOne();
  }

  @Test
  void inputArrivesOnceAndInOrder() {
    exec("a");

    assertThat(List.of(write(0, "ab"), write(0, "ab"), write(1, "bcd"), write(9, "z")))
        .containsExactly(2L, 2L, 4L, 4L);
    assertThat(commands.getFirst().input).hasToString("abcd");
  }

  @Test
  void aCommandThatReadsNoInputIsGivenOnePiece() {
    exec("a");
    commands.getFirst().isDeaf = true;

    assertThat(List.of(write(0, "ab"), write(2, "cd"))).containsExactly(2L, 2L);
  }

  @Test
  void anotherTokenCanNeitherReadNorEndIt() {
    exec("a");
    Question.Builder other = about("a").setBy("mallory");

    assertThat(ask(other.setRead(ReadVisitRequest.getDefaultInstance())).getRefusal())
        .isEqualTo(Refusal.REFUSAL_FORBIDDEN);
    assertThat(ask(other.setWrite(WriteVisitRequest.newBuilder().setLeave(true))).getRefusal())
        .isEqualTo(Refusal.REFUSAL_FORBIDDEN);
    assertThat(commands.getFirst().closed).isFalse();
  }

  @Test
  void aWorkerTakesOnlySoManyAtOnce() {
    for (int i = 0; i < Limits.VISITS; i++) {
      exec("" + i);
    }

    assertThat(exec("more").getRefusal()).isEqualTo(Refusal.REFUSAL_BUSY);
    leave("0");
    assertThat(exec("more").getRefusal()).isEqualTo(Refusal.REFUSAL_UNSPECIFIED);
  }

  @Test
  void oneThatWasReadToItsEndHoldsNoPlaceThoughItsCallerNeverLeaves() {
    for (int i = 0; i < 2 * Limits.VISITS; i++) {
      assertThat(exec("" + i).getRefusal()).isEqualTo(Refusal.REFUSAL_UNSPECIFIED);
      commands.getLast().hasExited = true;
      read("" + i, 0);
    }

    assertThat(read("0", 0).getPiece().getExitCode()).as("a repeat").isEqualTo(3);
  }

  @Test
  void itOutlastsItsJobButNotAMinuteWithNoCall() {
    exec("a");
    job = null;
    time.advance(50_000);
    assertThat(read("a", 0).hasPiece()).isTrue();

    time.advance(50_000);
    assertThat(commands.getFirst().closed).isFalse();
    time.advance(10_000);
    assertThat(commands.getFirst().closed).isTrue();
    assertThat(read("a", 1).getRefusal()).isEqualTo(Refusal.REFUSAL_TOO_LATE);
  }

  private static Question.Builder about(String visit) {
    return Question.newBuilder().setBy("ann").setVisit(ByteString.copyFromUtf8(visit));
  }

  private Answer exec(String visit) {
    return ask(about(visit).setExec(ExecRequest.newBuilder().addCommand("sh")));
  }

  private Answer read(String visit, int piece) {
    return ask(about(visit).setRead(ReadVisitRequest.newBuilder().setPiece(piece)));
  }

  private long write(int offset, String input) {
    var request =
        WriteVisitRequest.newBuilder().setOffset(offset).setInput(ByteString.copyFromUtf8(input));
    return ask(about("a").setWrite(request)).getTaken();
  }

  private void leave(String visit) {
    ask(about(visit).setWrite(WriteVisitRequest.newBuilder().setLeave(true)));
  }

  private Answer ask(Question.Builder question) {
    CompletableFuture<Optional<Answer>> answer = visits.answer(question.build(), job);
    time.advance(1_500);
    return answer.resultNow().orElseThrow();
  }
}
