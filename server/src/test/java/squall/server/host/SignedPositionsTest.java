package squall.server.host;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Splitter;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import squall.replication.wire.CommitPosition;
import squall.server.call.Positions;
import squall.server.call.Ration;

class SignedPositionsTest {
  private final List<CommitPosition> required = new ArrayList<>();
  private long nowMs;

  @Test
  void onlyWhatThisClusterIssuedIsRequired() {
    String position = server("secret", 13).issue(1).orElseThrow();
    SignedPositions other = server("secret", 0);

    other.require(server("restored", 13).issue(1).orElseThrow());
    other.require("not a position");
    for (int at = 0; at < position.length() - 4; at++) {
      char changed = position.charAt(at) == 'A' ? 'B' : 'A';
      other.require(position.substring(0, at));
      other.require(position.substring(0, at) + changed + position.substring(at + 1));
    }
    assertThat(required).isEmpty();

    other.require(position);
    assertThat(required).isEqualTo(positions(13));
  }

  @Test
  void ofManyPartitionsItTellsOfThoseThatFitAFrame() {
    SignedPositions server = server("secret", 1025);

    String position = server.issue(1).orElseThrow();
    server.require(position);

    assertThat(position).hasSizeLessThan(1024);
    assertThat(required).hasSizeGreaterThan(30).isEqualTo(positions(required.size()));
  }

  @Test
  void aCallerThatKeepsThemAllIsToldOfEveryPartition() {
    SignedPositions server = server("secret", 1025);

    List<String> all = List.of(server.issue(Integer.MAX_VALUE).orElseThrow().split(",", -1));
    all.forEach(server::require);

    assertThat(all).allMatch(position -> position.length() < 1024);
    assertThat(required).isEqualTo(positions(1025));
  }

  /** An HTTP reply has room for only three. */
  @Test
  void soIsOneThatKeepsTheLastOfEachNumberedPart() {
    SignedPositions server = server("secret", 257);
    Map<String, String> kept = new TreeMap<>();

    for (nowMs = 0; nowMs < 2_000; nowMs += 10) {
      List<String> parts = Splitter.on(',').splitToList(server.issue(3).orElseThrow());
      assertThat(parts).hasSize(3).allMatch(part -> part.length() < 1024);
      kept.put(parts.getLast().substring(0, parts.getLast().indexOf(':')), parts.getLast());
    }
    server.require(String.join(",", kept.values()));

    assertThat(required).containsExactlyInAnyOrderElementsOf(positions(257));
  }

  @Test
  void oneReplyTellsOfTheSixtyPartitionsWithTheLatestWork() {
    SignedPositions server = server("secret", 257);

    server.require(server.issue(3).orElseThrow());

    assertThat(required).containsAll(positions(60));
  }

  @Test
  void aBusyServerIssuesFiveHundredASecond() {
    SignedPositions server = server("secret", 1);
    int issued = 0;

    for (int call = 0; call < 100_000; call++) {
      nowMs = call / 10;
      issued += server.issue(1).isPresent() && nowMs >= 9_000 ? 1 : 0;
    }

    assertThat(issued).isEqualTo(500);
  }

  @Test
  void aBusyCallerTakesNoPositionFromACommand() {
    SignedPositions server = server("secret", 1);
    Ration harness = Positions.rationOfACaller();
    Ration command = Positions.rationOfACaller();
    int toHarness = 0;

    for (nowMs = 0; nowMs < 60_000; nowMs++) {
      for (int call = 0; call < 5; call++) {
        toHarness += server.issue(1, harness).isPresent() && nowMs >= 59_000 ? 1 : 0;
      }
      if (nowMs % 50 == 0) {
        assertThat(server.issue(1, command)).isPresent();
      }
    }

    assertThat(toHarness).isEqualTo(520);
  }

  private SignedPositions server(String secret, int groups) {
    return new SignedPositions(
        secret,
        SignedPositions.FOR_CALLERS_BYTES,
        () -> nowMs,
        () -> positions(groups),
        required::add);
  }

  private static List<CommitPosition> positions(int groups) {
    var position = CommitPosition.newBuilder().setTerm(40).setTermId(-1).setIndex(90_000_000);
    return IntStream.range(0, groups).mapToObj(group -> position.setGroup(group).build()).toList();
  }
}
