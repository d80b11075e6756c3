package squall.replication;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import squall.replication.SimCluster.Box;

/** Waits that only an operator can end, and what the status says of them. */
class RestartLimitsTest {
  @Test
  void aProcessRestartWaitsBesideAServerThatMissedItsLastReboot() {
    SimCluster cluster = SimCluster.of(3, 1, 3);
    Box a = cluster.box("a");
    Box b = cluster.box("b");
    Box c = cluster.box("c");
    c.kill();
    b.losePower();
    b.start();
    cluster.world.runFor(5_000);
    assertThat(cluster.trust(b, b)).isInstanceOf(Answer.Value.class);
    cluster.world.runFor(5_000);
    cluster.write(b, 3);

    a.losePower();
    b.kill();
    List.of(b, c).forEach(Box::start);
    cluster.world.runFor(10_000);

    assertThat(cluster.query(b, 0)).isInstanceOf(Answer.Refused.class);
    assertThat(b.view().problems())
        .anyMatch(text -> text.contains("wait for server a,") && text.contains("trust b"));

    List.of(b, c).forEach(box -> cluster.trust(box, box));
    cluster.world.runFor(5_000);
    cluster.write(b, 1);
  }

  @Test
  void afterATrustTheStatusBlamesNoServerThatAnswers() {
    SimCluster cluster = SimCluster.of(3, 1, 3);
    Box a = cluster.box("a");
    Box c = cluster.box("c");
    c.losePower();
    cluster.world.runFor(3_000);
    cluster.write(a, 3);
    cluster.others(c).forEach(Box::losePower);
    List.of(a, c).forEach(Box::start);
    cluster.world.runFor(10_000);
    assertThat(cluster.trust(c, c)).isInstanceOf(Answer.Value.class);
    cluster.world.runFor(10_000);

    List<String> problems = c.view().problems();
    assertThat(problems).anyMatch(text -> text.contains("trust a"));
    assertThat(problems).noneMatch(it -> it.contains("for server a,") || it.contains("trust c"));
  }
}
