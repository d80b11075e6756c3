package squall.rig.fleet;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class TurnsTest {
  @Test
  void aTaskWaitsInLineUntilAnEarlierTurnEnds() {
    Turns turns = new Turns(2);
    List<String> started = new ArrayList<>();
    List.of("a", "b", "c", "d").forEach(name -> turns.take(() -> started.add(name)));
    assertThat(started).containsExactly("a", "b");

    turns.end();
    assertThat(started).containsExactly("a", "b", "c");
  }
}
