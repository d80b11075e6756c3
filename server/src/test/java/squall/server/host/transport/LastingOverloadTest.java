package squall.server.host.transport;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayDeque;
import java.util.Collections;
import java.util.IntSummaryStatistics;
import java.util.List;
import java.util.Queue;
import java.util.Random;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import squall.api.JobSpec;
import squall.api.SubmitRequest;
import squall.server.TestCluster;

/** Many modest callers together ask for more than the partitions can do. */
class LastingOverloadTest {
  private static final int SETTLE_S = 8;
  private static final int MEASURE_S = 6;

  // The partitions that need one slow server, as after the loss of a zone, and their time.
  private static final int SLOW_ONE_IN = 2;
  private static final int SLOW_MS = 2_500;

  @ParameterizedTest
  @ValueSource(ints = {250, 1_000})
  void threeTimesTheCallsDoNotLowerWhatIsAccepted(int capacity) {
    SimulatedPort port = new SimulatedPort(capacity);
    Crowd submitters = new Crowd(port, port.submit, capacity, 3 * capacity);

    run(port, submitters);

    assertThat(submitters.answered / MEASURE_S).isGreaterThan(capacity * 9 / 10);
  }

  @Test
  void slowPartitionsAreGivenNoBacklogForRenewalsToWaitBehind() {
    SimulatedPort port = new SimulatedPort(150);

    run(port, new Crowd(port, port.submit, 400, 1_000));

    assertThat(port.entryMs).isLessThan(1_000);
  }

  @Test
  void callsThatWaitForALeaderDoNotShutOutTheOthers() {
    SimulatedPort port = new SimulatedPort(2_000);
    port.leaderlessOneIn = 3;
    Crowd submitters = new Crowd(port, port.submit, 200, 500);

    run(port, submitters);

    assertThat(submitters.hintsMs.getCount()).isZero();
    assertThat(submitters.answered / MEASURE_S).isGreaterThan(450);
  }

  @Test
  void aCalmServerWhoseCallsWaitForABeatRefusesNone() {
    SimulatedPort port = new SimulatedPort(20_000);
    port.beatMs = 60;
    Crowd submitters = new Crowd(port, port.submit, 500, 2_500);
    Crowd readers = new Crowd(port, port.read, 3, 5_000);

    run(port, submitters, readers);

    assertThat(submitters.answered / MEASURE_S).isGreaterThan(2_475);
    assertThat(readers.answered / MEASURE_S).isGreaterThan(4_950);
    assertThat(submitters.hintsMs.getCount() + readers.hintsMs.getCount()).isZero();
  }

  @Test
  void aServerThatOtherWorkMakesSlowRefusesNoSubmission() {
    SimulatedPort port = new SimulatedPort(20_000);
    port.beatMs = 250;
    Crowd submitters = new Crowd(port, port.submit, 500, 800);

    run(port, submitters);

    assertThat(submitters.hintsMs.getCount()).isZero();
  }

  @Test
  void anIdleServerWhoseEntriesAreSlowRefusesNoRead() {
    SimulatedPort port = new SimulatedPort(20_000);
    Crowd readers = new Crowd(port, port.read, 2, 2_000);
    port.beatMs = 20;
    pass(port, 2, readers);
    port.beatMs = 300;

    run(port, readers);

    assertThat(readers.hintsMs.getCount()).isZero();
    assertThat(readers.answered / MEASURE_S).isGreaterThan(1_980);
  }

  @Test
  void aSlowSpellLeavesABusyLoopNoBacklogOfReads() {
    SimulatedPort port = new SimulatedPort(100_000);
    Crowd readers = new Crowd(port, port.read, 6, 8_000);
    port.beatMs = 25;
    pass(port, 2, readers);
    port.beatMs = 90;
    pass(port, 2, readers);

    int unanswered = 4 * readers.callsPerSecond - readers.answered;
    assertThat(unanswered).isLessThan(readers.callsPerSecond / 10);
  }

  @Test
  void anElectionDelaysHeavyReadersAndRefusesNone() {
    SimulatedPort port = new SimulatedPort(20_000);
    Crowd readers = new Crowd(port, port.read, 3, 2_500);
    port.beatMs = 20;
    pass(port, 1, readers);

    port.electionMs = 400;
    for (int ms = 0; ms < 300; ms++) {
      readers.callForOneMs();
      port.passOneMs();
    }
    port.electionMs = 0;
    pass(port, 2, readers);

    assertThat(readers.hintsMs.getCount()).isZero();
  }

  @Test
  void oneSlowServerHasNoReadsOfOtherPartitionsRefused() {
    double refused = partOfReadsRefusedBesideASlowServer(entryMsIfSlow(SLOW_ONE_IN));

    assertThat(refused).as("the part refused").isZero();
  }

  @Test
  void partitionsThatAreAllSlowCountAsLoad() {
    assertThat(entryMsIfSlow(1)).isGreaterThanOrEqualTo(SLOW_MS);
  }

  /** What a real front tells its port while one partition in so many is slow. */
  private static int entryMsIfSlow(int oneIn) {
    TestCluster cluster = new TestCluster(1, 3, 18, TestCluster.DEFAULTS);
    for (int partition = 0; partition < 18; partition += oneIn) {
      cluster.partition(partition).setCommitMs(SLOW_MS);
    }
    for (int i = 0; i < 600; i++) {
      var request =
          SubmitRequest.newBuilder()
              .setKey("k" + i)
              .addJobs(JobSpec.newBuilder().addCommand("true"));
      var _ = cluster.start(cluster.front(0).jobs()::submit, request.build());
      cluster.advance(10);
    }
    return (int) cluster.front(0).entryMs();
  }

  /** The loop has its share of the calls at 130,000 machines, and could do far more. */
  private static double partOfReadsRefusedBesideASlowServer(int addedEntryMs) {
    SimulatedPort port = new SimulatedPort(50_000);
    Crowd submitters = new Crowd(port, port.submit, 500, 675);
    Crowd readers = new Crowd(port, port.read, 2, 1_350);
    port.beatMs = 40;
    pass(port, 2, submitters, readers);

    port.slowOneIn = SLOW_ONE_IN;
    port.slowMs = SLOW_MS;
    port.electionMs = addedEntryMs;
    pass(port, MEASURE_S, submitters, readers);

    return (double) readers.hintsMs.getCount() / (MEASURE_S * readers.callsPerSecond);
  }

  @Test
  void aBurstIsWaitedOutWithNoRefusal() {
    SimulatedPort port = new SimulatedPort(1_000);
    Crowd submitters = new Crowd(port, port.submit, 500, 0);

    for (int i = 0; i < 1_500; i++) {
      submitters.call();
    }
    pass(port, SETTLE_S);

    assertThat(submitters.answered).isEqualTo(1_500);
    assertThat(submitters.hintsMs.getCount()).isZero();
  }

  @Test
  void quietCallersAreNotRefusedAndTheRestAreToldToStayAwayForLonger() {
    SimulatedPort port = new SimulatedPort(1_000);
    Crowd busy = new Crowd(port, port.submit, 200, 3_000);
    Crowd quiet = new Crowd(port, port.submit, 1, 1);

    run(port, busy, quiet);

    assertThat(quiet.answered).isEqualTo(MEASURE_S);
    assertThat(busy.hintsMs.getAverage()).isGreaterThan(3 * ReadyRefusals.MEAN_HINT_MS);
  }

  @Test
  void aFewLargeSubmissionsPassTheSingleOnesThatAreLate() {
    SimulatedPort port = new SimulatedPort(250);
    pass(port, 2, new Crowd(port, port.submit, 1_000, 1_000));
    assertThat(port.changesAreLate()).isTrue();
    int singles = port.changesWaiting();
    byte[] large = SubmitRequest.newBuilder().setKey("k".repeat(20_000)).build().toByteArray();

    for (int i = 0; i < 20; i++) {
      port.call(port.connect(), port.submit, large, () -> {}, _ -> {});
    }
    port.passOneMs();

    assertThat(port.changesWaiting() - singles).isBetween(10, 12);
  }

  @Test
  void theNextLargeOnesWaitForThoseAndNotAmongTheSingleOnes() {
    SimulatedPort port = new SimulatedPort(250);
    Crowd singles = new Crowd(port, port.submit, 1_000, 1_000);
    pass(port, SETTLE_S, singles);
    byte[] large = SubmitRequest.newBuilder().setKey("k".repeat(20_000)).build().toByteArray();
    AtomicInteger answered = new AtomicInteger();
    ClientConnection sender = port.connect();

    for (int i = 0; i < 20; i++) {
      port.call(sender, port.submit, large, answered::incrementAndGet, _ -> {});
    }
    pass(port, 4, singles);

    assertThat(answered).hasValue(20);
  }

  @Test
  void heavyReadersMakeWayForSubmissions() {
    SimulatedPort port = new SimulatedPort(1_000);
    Crowd submitters = new Crowd(port, port.submit, 400, 1_200);
    Crowd readers = new Crowd(port, port.read, 2, 2_000);

    run(port, submitters, readers);

    assertThat(submitters.answered / MEASURE_S).isGreaterThan(900);
    assertThat(readers.answered).isPositive();
  }

  @Test
  void theReadersOfABusyDayAreRefusedRatherThanLeftUnread() {
    SimulatedPort port = new SimulatedPort(1_000);
    Crowd submitters = new Crowd(port, port.submit, 400, 1_200);
    Crowd readers = new Crowd(port, port.read, 2, 2_500);

    run(port, submitters, readers);

    assertThat(readers.madeWhileUnread).isZero();
    assertThat(readers.hintsMs.getCount()).isPositive();
  }

  @Test
  void aFloodOfReadsIsMostlyLeftUnread() {
    SimulatedPort port = new SimulatedPort(1_000);
    Crowd flood = new Crowd(port, port.read, 2, 30_000);

    run(port, flood);

    assertThat(flood.madeWhileUnread / MEASURE_S).isGreaterThan(15_000);
  }

  /** A call can be refused only once it is read, and a caller can send faster than that. */
  @Test
  void aFloodsReadsWaitInItsOwnSocket() {
    SimulatedPort port = new SimulatedPort(1_000);
    ClientConnection flood = port.connect();
    Queue<Integer> inSocket = new ArrayDeque<>();
    IntSummaryStatistics waitsMs = new IntSummaryStatistics();
    AtomicInteger nowMs = new AtomicInteger();

    for (; nowMs.get() < 1_000 * SETTLE_S; nowMs.incrementAndGet()) {
      inSocket.addAll(Collections.nCopies(15, nowMs.get()));
      for (int i = 0; i < 500 && !inSocket.isEmpty() && SimulatedPort.isRead(flood); i++) {
        int sentMs = inSocket.remove();
        Runnable ended = () -> waitsMs.accept(nowMs.get() - sentMs);
        port.call(flood, port.read, ended, _ -> ended.run());
      }
      port.passOneMs();
    }

    assertThat(waitsMs.getCount()).isPositive();
    assertThat(waitsMs.getMax()).isGreaterThanOrEqualTo(1_000);
  }

  private static void run(SimulatedPort port, Crowd... crowds) {
    pass(port, SETTLE_S, crowds);
    for (Crowd crowd : crowds) {
      crowd.answered = 0;
      crowd.madeWhileUnread = 0;
    }
    pass(port, MEASURE_S, crowds);
  }

  private static void pass(SimulatedPort port, int seconds, Crowd... crowds) {
    for (int ms = 0; ms < seconds * 1_000; ms++) {
      Stream.of(crowds).forEach(Crowd::callForOneMs);
      port.passOneMs();
    }
  }

  /** Callers who send a copy of a call after each of two silent seconds, and withdraw none. */
  private static final class Crowd {
    final IntSummaryStatistics hintsMs = new IntSummaryStatistics();
    int answered;
    int madeWhileUnread;

    private final SimulatedPort port;
    private final ApiMethod method;
    private final List<ClientConnection> connections;
    private final int callsPerSecond;
    private final Random random = new Random(1);
    private int thousandthsDue;

    Crowd(SimulatedPort port, ApiMethod method, int callers, int callsPerSecond) {
      this.port = port;
      this.method = method;
      this.callsPerSecond = callsPerSecond;
      connections = Stream.generate(port::connect).limit(callers).toList();
    }

    void callForOneMs() {
      for (thousandthsDue += callsPerSecond; thousandthsDue >= 1_000; thousandthsDue -= 1_000) {
        call();
      }
    }

    void call() {
      new Call().attempt(2);
    }

    private final class Call {
      private final ClientConnection from = connections.get(random.nextInt(connections.size()));
      private boolean ended;

      void attempt(int copiesLeft) {
        if (!ended) {
          madeWhileUnread += SimulatedPort.isRead(from) ? 0 : 1;
          port.call(from, method, this::onAnswer, this::onRefusal);
          if (copiesLeft > 0) {
            port.after(1_000, () -> attempt(copiesLeft - 1));
          }
        }
      }

      private void onAnswer() {
        answered += ended ? 0 : 1;
        ended = true;
      }

      private void onRefusal(int hintMs) {
        hintsMs.accept(hintMs);
        ended = true;
      }
    }
  }
}
